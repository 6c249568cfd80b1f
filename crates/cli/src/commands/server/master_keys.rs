//! The files of `--master-key`.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use snapdisk_format::encryption::{KEY_LENGTH, KeyBytes, MasterKeys};
use snapdisk_runtime::Runtime;
use snapdisk_server::find_missing_master_key;
use snapdisk_store::Store;

const CHECK_TIMEOUT: Duration = Duration::from_secs(3);

pub fn load_master_keys(paths: &[String]) -> Result<MasterKeys> {
    let load = |path: &String| {
        let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
        let key = text.and_then(|text| parse_master_key(&text));
        key.with_context(|| format!("cannot use --master-key {path}"))
    };
    Ok(MasterKeys::new(&paths.iter().map(load).collect::<Result<Vec<_>>>()?))
}

fn parse_master_key(text: &str) -> Result<KeyBytes> {
    let mut key = [0; KEY_LENGTH];
    // The library's error would quote a character of the secret.
    hex::decode_to_slice(text.trim_start_matches('\u{feff}').trim(), &mut key).map_err(|_| {
        anyhow!("expected 64 hexadecimal digits, such as the output of `openssl rand -hex 32`")
    })?;
    Ok(key)
}

/// A server without the master key would take over encrypted volumes, and then refuse their clients.
/// A store that does not answer must not prevent a start, so its errors are only logged.
pub async fn verify_master_keys(
    runtime: &Runtime,
    store: &Store,
    master_keys: &MasterKeys,
) -> Result<()> {
    match runtime.timeout(CHECK_TIMEOUT, find_missing_master_key(store, master_keys)).await {
        Ok(Ok(None)) => {}
        Ok(Ok(Some(error))) => {
            bail!("{error}, or with --ignore-missing-master-key to serve only the other volumes")
        }
        Ok(Err(error)) => tracing::warn!(%error, "cannot check the master keys"),
        Err(error) => tracing::warn!(%error, "cannot check the master keys"),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_file_accepts_line_ends_and_upper_case() {
        for text in
            ["ab".repeat(32), "AB".repeat(32) + "\r\n", format!("\u{feff}{}\n", "ab".repeat(32))]
        {
            assert_eq!(parse_master_key(&text).unwrap(), [0xab; KEY_LENGTH]);
        }
        for text in [String::new(), "ab".repeat(31), "ab".repeat(33), "zz".repeat(32)] {
            assert!(parse_master_key(&text).unwrap_err().to_string().starts_with("expected 64"));
        }
    }
}
