//! Converts `tls.ca_certificate` into an `sslrootcert` for libpq.
//!
//! rustls trusts every certificate of the file. OpenSSL needs a self-signed one, unless it is marked as trusted.

use std::path::Path;

use anyhow::Context;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;

/// OpenSSL's `X509_CERT_AUX` in DER, with `serverAuth` as its one trusted use.
const SERVER_TRUST: &[u8] = &[0x30, 0x0c, 0x30, 0x0a, 0x06, 0x08, 0x2b, 0x06, 0x01, 0x05, 0x05, 0x07, 0x03, 0x01];

pub fn read_trusted_certificates(path: &Path) -> anyhow::Result<String> {
    let mark_trusted =
        |certificate: CertificateDer| pem::Pem::new("TRUSTED CERTIFICATE", [&certificate, SERVER_TRUST].concat());
    let blocks: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(|certificates| certificates.map(|certificate| certificate.map(mark_trusted)).collect())
        .with_context(|| format!("cannot read {path:?}"))?;
    Ok(pem::encode_many(&blocks))
}
