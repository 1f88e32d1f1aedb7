//! Which server certificates `create_tls_connector` accepts.

use std::sync::Arc;

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::io::DuplexStream;
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_rustls::TlsAcceptor;
use waterline_migration::tls::create_tls_connector;

type Authority = CertifiedIssuer<'static, KeyPair>;

fn create_authority(name: &str) -> Result<Authority> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, name);
    Ok(CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?)
}

/// Connects in memory to `node.test`, whose certificate from `issuer` names another host.
async fn run_handshake(issuer: &Authority, trusted_authority: &Authority) -> Result<()> {
    let key = KeyPair::generate()?;
    let certificate = CertificateParams::new(["balancer.test".to_owned()])?.signed_by(&key, issuer)?;
    let config = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
    let mut connector = create_tls_connector(Some(trusted_authority.pem().as_bytes()))?;
    let connector = MakeTlsConnect::<DuplexStream>::make_tls_connect(&mut connector, "node.test")?;
    let (client_stream, server_stream) = tokio::io::duplex(64 << 10);
    let (client_result, _server_result) =
        tokio::join!(connector.connect(client_stream), TlsAcceptor::from(Arc::new(config)).accept(server_stream));
    Ok(client_result.map(drop)?)
}

#[tokio::test]
async fn only_a_certificate_of_the_trusted_authority_is_accepted() -> Result<()> {
    let trusted_authority = create_authority("cluster")?;
    run_handshake(&trusted_authority, &trusted_authority).await?;
    for (name, expected_message) in [("other", "UnknownIssuer"), ("cluster", "BadSignature")] {
        let error = run_handshake(&create_authority(name)?, &trusted_authority).await.unwrap_err();
        assert!(error.to_string().contains(expected_message), "{error}");
    }
    Ok(())
}
