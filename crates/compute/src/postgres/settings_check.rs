//! Has PostgreSQL check a node's `postgres_settings` in a temporary directory, without starting a server.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use waterline_protocol::NodeContext;

use super::Instance;

const SCRIPT_FILE: &str = "list_parameters.sql";

pub async fn check_postgres_settings(mut context: NodeContext) -> Result<()> {
    let directory = tempfile::tempdir()?;
    context.node.data_directory = directory.path().to_owned();
    let instance = Instance::new(&context)?;
    instance.create_data_directory().await?;
    instance.run_initdb().await?;
    for line in context.node.postgres_settings.iter().flat_map(|entry| entry.lines()) {
        let name = line.trim_start().split(['=', ' ', '\t']).next().unwrap_or_default().to_ascii_lowercase();
        check_line(&instance, &name, line).await.context(name)?;
    }
    Ok(())
}

async fn check_line(instance: &Instance, name: &str, line: &str) -> Result<()> {
    instance.write_configuration(&[line.to_owned()])?;
    // It exits before it loads a library or allocates shared memory, so the result holds for other machines too.
    let output = instance.build_command("postgres").args(["-C", "port"]).output().await?;
    ensure!(output.status.success(), extract_first_message(&output.stderr));
    if !name.starts_with("waterline.") {
        return Ok(());
    }
    // PostgreSQL accepts any name with a dot, and only warns of an invalid value when it loads the extension.
    instance.write_file(SCRIPT_FILE, "SHOW ALL\n")?;
    let mut backend = instance.build_command("postgres");
    backend.args(["--single", "template1"]).stdin(File::open(instance.data_directory.join(SCRIPT_FILE))?);
    let output = backend.output().await?;
    let contains_name = |text: &[u8]| String::from_utf8_lossy(text).contains(&format!("\"{name}\""));
    ensure!(output.status.success() && !contains_name(&output.stderr), extract_first_message(&output.stderr));
    ensure!(contains_name(&output.stdout), "unrecognized configuration parameter \"{name}\"");
    Ok(())
}

/// Omits the message's position in the temporary file.
fn extract_first_message(server_log: &[u8]) -> String {
    let server_log = String::from_utf8_lossy(server_log);
    let first_line = server_log.lines().next().unwrap_or_default();
    let message = first_line.split_once(":  ").map_or(first_line, |(_, message)| message);
    let Some((cause, position)) = message.split_once(" in file \"") else { return message.to_owned() };
    position.split_once(", near ").map_or(cause.to_owned(), |(_, token)| format!("{cause} near {token}"))
}
