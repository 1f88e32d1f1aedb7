//! Loads the files of the `[tls]` section, and follows their renewals.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;

use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls};
use waterline_types::{Error, Result, error};

use crate::config::TlsConfig;
use crate::reloader::Reloader;

fn convert_error(cause: rustls::Error) -> Error {
    error!(InvalidInput, "invalid [tls] section: {cause}")
}

fn convert_pem_error(path: &Path) -> impl Fn(pem::Error) -> Error {
    move |cause| error!(InvalidInput, "cannot load {}: {cause}", path.display())
}

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(convert_pem_error(path))
}

pub fn load_tls(config: &TlsConfig) -> Result<(TlsConnector, TlsAcceptor)> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .map_err(convert_error)?
        .with_root_certificates(load_authorities(config)?)
        .with_no_client_auth();
    let key = PrivateKeyDer::from_pem_file(&config.private_key).map_err(convert_pem_error(&config.private_key))?;
    let server = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(convert_error)?
        .with_no_client_auth()
        .with_single_cert(load_certificates(&config.certificate)?, key)
        .map_err(convert_error)?;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

fn load_authorities(config: &TlsConfig) -> Result<rustls::RootCertStore> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in load_certificates(&config.ca_certificate)? {
        roots.add(certificate).map_err(convert_error)?;
    }
    Ok(roots)
}

/// Checks the chain, the validity period and the names of `config.certificate`, as a client does.
pub fn verify_certificate(config: &TlsConfig) -> Result<()> {
    let (chain, roots) = (load_certificates(&config.certificate)?, load_authorities(config)?);
    let (path, ca_path) = (config.certificate.display(), config.ca_certificate.display());
    let (first, intermediates) =
        chain.split_first().ok_or_else(|| error!(InvalidInput, "{path} has no certificate"))?;
    let algorithms = rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms.all;
    ParsedCertificate::try_from(first)
        .and_then(|first| {
            verify_server_cert_signed_by_trust_anchor(&first, &roots, intermediates, UnixTime::now(), algorithms)?;
            let mut names = config.required_hosts.iter().filter_map(|host| ServerName::try_from(host.as_str()).ok());
            names.try_for_each(|name| verify_server_name(&first, &name))
        })
        .map_err(|cause| error!(InvalidInput, "a client that trusts {ca_path} rejects {path}: {cause}"))
}

/// Returns a reloader that does not replace a certificate which clients accept by one that they reject.
pub fn create_tls_reloader<T: Send + Sync + 'static, E: From<Error> + Into<anyhow::Error>>(
    files: TlsConfig,
    load_value: impl Fn(&TlsConfig) -> Result<T, E> + Send + 'static,
) -> Result<Reloader<T>, E> {
    let has_been_accepted = Cell::new(false);
    Reloader::new(move || {
        let value = load_value(&files)?;
        match verify_certificate(&files) {
            Ok(()) => has_been_accepted.set(true),
            Err(error) if has_been_accepted.get() => return Err(error.into()),
            Err(_) => {}
        }
        Ok(value)
    })
}
