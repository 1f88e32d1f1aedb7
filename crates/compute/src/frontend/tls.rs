//! The TLS configuration of the PostgreSQL listener.

use std::sync::Arc;

use anyhow::Context;
use sha2::{Digest, Sha256, Sha384, Sha512};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::NoServerSessionStorage;
use tokio_rustls::rustls::{self, ServerConfig};
use waterline_protocol::config::TlsConfig;
use x509_parser::oid_registry as oids;
use x509_parser::signature_algorithm::SignatureAlgorithm;

pub const ALPN_PROTOCOL: &[u8] = b"postgresql";

pub struct TlsServer {
    pub acceptor: TlsAcceptor,
    /// The `tls-server-end-point` channel binding, or `None` if the certificate's signature algorithm defines none.
    pub certificate_hash: Option<Vec<u8>>,
}

impl TlsServer {
    pub fn load(files: &TlsConfig, requires_tls13: bool) -> anyhow::Result<Self> {
        let chain: Vec<_> = CertificateDer::pem_file_iter(&files.certificate)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot load {}", files.certificate.display()))?;
        let key = PrivateKeyDer::from_pem_file(&files.private_key)
            .with_context(|| format!("cannot load {}", files.private_key.display()))?;
        let certificate_hash = chain.first().and_then(|certificate| hash_certificate(certificate));
        let versions = if requires_tls13 { &[&rustls::version::TLS13][..] } else { rustls::ALL_VERSIONS };
        let mut config = ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_protocol_versions(versions)?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| format!("cannot use the certificate {}", files.certificate.display()))?;
        config.alpn_protocols = vec![ALPN_PROTOCOL.into()];
        // PostgreSQL resumes no TLS session either.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self { acceptor: Arc::new(config).into(), certificate_hash })
    }
}

/// Uses the hash function of the certificate's signature, with SHA-256 in place of SHA-1 (RFC 5929).
fn hash_certificate(certificate: &[u8]) -> Option<Vec<u8>> {
    let identifier = x509_parser::parse_x509_certificate(certificate).ok()?.1.signature_algorithm;
    let oid = match SignatureAlgorithm::try_from(&identifier) {
        Ok(SignatureAlgorithm::RSASSA_PSS(parameters)) => parameters.hash_algorithm_oid().to_owned(),
        _ => identifier.algorithm.to_owned(),
    };
    let sha256_oids = [
        oids::OID_PKCS1_SHA1WITHRSA,
        oids::OID_PKCS1_SHA256WITHRSA,
        oids::OID_SIG_ECDSA_WITH_SHA256,
        oids::OID_NIST_HASH_SHA256,
    ];
    let sha384_oids = [oids::OID_PKCS1_SHA384WITHRSA, oids::OID_SIG_ECDSA_WITH_SHA384, oids::OID_NIST_HASH_SHA384];
    let sha512_oids = [oids::OID_PKCS1_SHA512WITHRSA, oids::OID_SIG_ECDSA_WITH_SHA512, oids::OID_NIST_HASH_SHA512];
    if sha256_oids.contains(&oid) {
        Some(Sha256::digest(certificate).to_vec())
    } else if sha384_oids.contains(&oid) {
        Some(Sha384::digest(certificate).to_vec())
    } else {
        sha512_oids.contains(&oid).then(|| Sha512::digest(certificate).to_vec())
    }
}
