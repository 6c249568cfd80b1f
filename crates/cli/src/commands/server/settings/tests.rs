use clap::{Args, FromArgMatches};

use super::*;

fn create_config(text: &str) -> Result<ServerConfig> {
    Settings::default().merge_text(text)?.create_server_config("127.0.0.1:1".parse()?)
}

#[test]
fn flags_override_the_file() {
    let flags = Settings { name: Some("flag".to_owned()), ..Default::default() };
    let settings = flags.merge_text("name = 'file'\nstore = 's3://a'\ninsecure = true").unwrap();
    assert_eq!(settings.name.as_deref(), Some("flag"));
    assert_eq!(settings.store, Some(vec!["s3://a".to_owned()]));
    assert_eq!(settings.insecure, Some(true));
}

#[test]
fn accepts_byte_order_mark_and_crlf() {
    let text = "\u{feff}write_buffer = '1 gib'\r\ndisk_cache = 0\r\nlease_duration = '3s'\r\n";
    let config = create_config(text).unwrap();
    assert_eq!(config.engine.write_buffer_bytes, 1 << 30);
    assert_eq!(config.object_cache.disk_cache_bytes, 0);
    assert_eq!(config.engine.lease_duration, 3 * SECOND);
}

#[test]
fn errors_name_the_key_and_the_value() {
    for (text, expected) in [
        ("write_bufer = '1G'", "unknown field `write_bufer`"),
        ("write_buffer = 'much'", "\"much\" is not a size"),
        ("write_buffer = 256", "--write-buffer is 256 B"),
        ("memory_limit = '100M'", "--memory-limit is 100.0 MiB; expected 512.0 MiB"),
        ("memory_limit = '1G'\nmemory_cache = '1G'", "--memory-limit is 1024 MiB, but"),
        ("lease_duration = '0s'", "--lease-duration is 0ns"),
        ("lease_duration = '2m'", "--lease-duration is 120s"),
        ("snapshot_interval = '500ms'", "--snapshot-interval is 500ms"),
        ("nbd_advertise = 'nbd://host:1'", "is not HOST:PORT"),
        ("cache_dir = '~/cache'", "--cache-dir is \"~/cache\""),
        ("replica_dir = '~/replicas'", "--replica-dir is \"~/replicas\""),
        ("failure_domain = ''", "failure domain name"),
        ("revoked_credentials = ['laptop, ci']", "revoked credential name \"laptop, ci\""),
        ("name = '../other'", "server name \"../other\""),
    ] {
        let message = create_config(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{text}: {message}");
    }
}

#[test]
fn revoked_names_are_trimmed() {
    let config = create_config("revoked_credentials = ['laptop', ' ci', '']").unwrap();
    assert_eq!(Vec::from_iter(config.revoked_credentials), ["ci", "laptop"]);
}

#[test]
fn errors_name_the_line_but_do_not_quote_it() {
    for line in ["secret_key = 'hunter2'", "AWS_SECRET_ACCESS_KEY=hunter2", "export KEY=hunter2"] {
        let error = create_config(&format!("insecure = true\n{line}")).unwrap_err();
        let message = format!("{error:#}");
        assert!(message.contains("line 2") && !message.contains("hunter2"), "{message}");
    }
}

#[test]
fn errors_omit_a_value_of_the_wrong_type() {
    for key in
        ["insecure", "max_connections", "revoked_credentials", "log_format", "lease_duration"]
    {
        let message = format!("{:#}", create_config(&format!("{key} = 'hunter2'")).unwrap_err());
        assert!(message.contains("expected") && !message.contains("hunter2"), "{message}");
    }
}

#[test]
fn help_and_manual_state_the_actual_defaults() {
    let manual = include_str!("../../../../../../docs/configuration.md");
    let command = Settings::augment_args(clap::Command::new("server"));
    let expected = format!("{:#?}", create_config("").unwrap());
    let mut checked_count = 0;
    for argument in command.get_arguments() {
        let row = format!("| `{}` |", argument.get_id());
        assert!(manual.contains(&row), "docs/configuration.md has no row {row}");
        let help = argument.get_help().unwrap().to_string();
        // Any other default is a description, such as that of a name derived from the host's.
        let is_literal = |value: &&str| {
            value.starts_with(|first: char| first.is_ascii_lowercase() || first.is_ascii_digit())
        };
        let default = help.split_once("[default: ").and_then(|(_, rest)| rest.strip_suffix(']'));
        let Some(default) = default.filter(is_literal) else { continue };
        assert!(manual.contains(&format!("{row} `{default}` |")), "expected {row} `{default}`");
        let flag = format!("--{}={default}", argument.get_long().unwrap());
        let matches = command.clone().try_get_matches_from(["server", &flag]).unwrap();
        let settings = Settings::from_arg_matches(&matches).unwrap().merge_text("").unwrap();
        let actual = settings.create_server_config("127.0.0.1:1".parse().unwrap()).unwrap();
        assert!(format!("{actual:#?}") == expected, "{flag} is not the default");
        checked_count += 1;
    }
    assert!(checked_count > 10);
}
