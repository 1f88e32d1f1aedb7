//! A private certificate authority and one node certificate for all hosts.
//!
//! The nodes already share the cluster secret, so a key per host would not separate them further. The CA's key is
//! needed only to issue a new node certificate, and does not belong on the nodes.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PublicKeyData,
};
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use time::{Duration, OffsetDateTime};
use waterline_protocol::ClusterConfig;
use waterline_protocol::config::{NodeConfig, TlsConfig, split_address};
use x509_parser::prelude::{X509Certificate, X509Error, parse_x509_certificate};

use crate::config_file::write_private_file;

const CA_VALIDITY: Duration = Duration::days(3650);
/// The longest validity that macOS accepts for a server certificate.
const NODE_VALIDITY: Duration = Duration::days(824);
const MAX_CLOCK_SKEW: Duration = Duration::days(1);
const BUNDLE_FILE: &str = "client-bundle.pem";

/// The first certificate of a chain.
pub struct NodeCertificate(CertificateDer<'static>);

impl NodeCertificate {
    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self(load_certificates(path)?.swap_remove(0)))
    }

    pub fn is_valid_for(&self, host: &str) -> bool {
        let (certificate, name) = (ParsedCertificate::try_from(&self.0).ok(), ServerName::try_from(host).ok());
        certificate.zip(name).is_some_and(|(certificate, name)| verify_server_name(&certificate, &name).is_ok())
    }

    /// Returns the hosts of `node` for which this certificate is valid.
    pub fn list_named_hosts(&self, node: &NodeConfig) -> Vec<String> {
        iter_hosts(node).filter(|host| self.is_valid_for(host)).collect()
    }
}

/// Returns at least one certificate.
fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let certificates = certificates.with_context(|| format!("cannot load {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} has no certificate", path.display());
    Ok(certificates)
}

/// Every generated authority has the same subject, so only its key tells it from its successor.
fn is_issuer(candidate: &X509Certificate, certificate: &X509Certificate) -> bool {
    let is_unverifiable = |error| error == X509Error::SignatureUnsupportedAlgorithm;
    candidate.subject() == certificate.issuer()
        && certificate.verify_signature(Some(candidate.public_key())).err().is_none_or(is_unverifiable)
}

/// Returns when the node's certificate or one of its issuers expires, in seconds since the Unix epoch. libpq also checks
/// the validity of the authority, which rustls ignores.
pub fn get_expiry_time(tls: &TlsConfig) -> Result<i64> {
    let encoded = [load_certificates(&tls.certificate)?, load_certificates(&tls.ca_certificate)?].concat();
    let certificates = encoded.iter().map(|bytes| Ok(parse_x509_certificate(bytes)?.1)).collect::<Result<Vec<_>>>()?;
    // While an authority is renewed, the file may have both of its certificates.
    let chain = std::iter::successors(certificates.first(), |certificate| {
        let issuers = certificates.iter().filter(|other| is_issuer(other, certificate));
        issuers.max_by_key(|issuer| issuer.validity().not_after)
    });
    let times = chain.take(certificates.len()).map(|certificate| certificate.validity().not_after.timestamp());
    Ok(times.min().expect("the chain starts with the node's certificate"))
}

/// Returns the file that clients should trust: the bundle if it exists, and otherwise `ca_path`.
pub fn find_client_authorities(ca_path: &Path) -> PathBuf {
    Some(ca_path.with_file_name(BUNDLE_FILE)).filter(|path| path.exists()).unwrap_or_else(|| ca_path.to_owned())
}

/// DuckDB trusts one file for both the catalog and the object store, whose authority is usually a public one.
fn write_client_bundle(config: &ClusterConfig, ca_path: &Path) -> Result<()> {
    let store_ca_path = config.object_store.ca_certificate.clone().or_else(|| openssl_probe::probe().cert_file);
    let mut bundle = String::new();
    for path in BTreeSet::from_iter(store_ca_path.as_deref().into_iter().chain([ca_path])) {
        bundle += &read_pem(path)?;
        bundle.push('\n');
    }
    write_certificate(&ca_path.with_file_name(BUNDLE_FILE), &bundle)
}

/// Returns whether the file that clients trust contains `object_store.ca_certificate`, if that is set.
pub fn is_client_bundle_current(config: &ClusterConfig, ca_path: &Path) -> Result<bool> {
    let Some(store_ca_path) = &config.object_store.ca_certificate else { return Ok(true) };
    Ok(read_pem(&find_client_authorities(ca_path))?.contains(&read_pem(store_ca_path)?))
}

fn read_pem(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn iter_hosts(node: &NodeConfig) -> impl Iterator<Item = String> {
    node.list_addresses().filter_map(|(_, address)| Some(split_address(address)?.0.to_owned()))
}

pub fn list_hosts(config: &ClusterConfig) -> Vec<String> {
    Vec::from_iter(config.nodes.iter().flat_map(iter_hosts).collect::<BTreeSet<_>>())
}

pub fn write_certificates(config: &ClusterConfig) -> Result<()> {
    let tls = config.tls.as_ref().context("the configuration has no [tls] section")?;
    let ca_key_path = tls.ca_certificate.with_extension("key");
    let issuer = load_or_create_authority(&tls.ca_certificate, &ca_key_path)?;
    write_client_bundle(config, &tls.ca_certificate)?;

    let hosts = list_hosts(config);
    let mut parameters = create_parameters("Waterline node", hosts.clone(), NODE_VALIDITY)?;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    write_private_file(&tls.private_key, &key.serialize_pem())?;
    write_certificate(&tls.certificate, &parameters.signed_by(&key, &issuer)?.pem())?;
    println!(
        "Wrote {} for {}, valid until {}.",
        tls.certificate.display(),
        hosts.join(", "),
        OffsetDateTime::from_unix_timestamp(get_expiry_time(tls)?)?.date()
    );
    println!("Copy it, its key, {} and {BUNDLE_FILE} to every machine.", tls.ca_certificate.display());
    println!("Keep {} elsewhere: only this command needs it.", ca_key_path.display());
    Ok(())
}

fn create_parameters(common_name: &str, hosts: Vec<String>, validity: Duration) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    let now = OffsetDateTime::now_utc();
    (parameters.not_before, parameters.not_after) = (now - MAX_CLOCK_SKEW, now + validity);
    Ok(parameters)
}

fn load_or_create_authority(certificate_path: &Path, key_path: &Path) -> Result<Issuer<'static, KeyPair>> {
    if certificate_path.exists() {
        let key_pem = fs::read_to_string(key_path).with_context(|| {
            format!("cannot read {}, the key of the existing CA {}", key_path.display(), certificate_path.display())
        })?;
        let key = KeyPair::from_pem(&key_pem)?;
        // During a rotation the file has several authorities.
        for certificate in load_certificates(certificate_path)? {
            if parse_x509_certificate(&certificate)?.1.public_key().raw == key.subject_public_key_info() {
                return Ok(Issuer::from_ca_cert_der(&certificate, key)?);
            }
        }
        bail!("{} is not the key of the CA {}", key_path.display(), certificate_path.display());
    }
    ensure!(
        !key_path.exists(),
        "{} exists without {}; copy that from a machine, or move the key away to create a new CA",
        key_path.display(),
        certificate_path.display()
    );
    let mut parameters = create_parameters("Waterline CA", Vec::new(), CA_VALIDITY)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = KeyPair::generate()?;
    write_private_file(key_path, &key.serialize_pem())?;
    write_certificate(certificate_path, &parameters.self_signed(&key)?.pem())?;
    Ok(Issuer::new(parameters, key))
}

fn write_certificate(path: &Path, pem: &str) -> Result<()> {
    fs::create_dir_all(path.with_file_name(""))
        .and_then(|()| fs::write(path, pem))
        .with_context(|| format!("cannot write {}", path.display()))
}
