//! TLS and grants on every kind of connection, also with QEMU and libnbd as clients.

mod hosts;
mod lifetime;
mod tenants;

use std::fs;
use std::process::Command;

use serde_json::json;
use snapdisk_api::{Page, VolumeSummary};
use snapdisk_format::{AttachmentId, ExportToken, SnapshotId};
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{Client, ClientError, ErrorCode, HandshakeError};
use snapdisk_protocol::gateway::{AttachRequest, Call, Export, Refusal};
use snapdisk_protocol::{CallError, Service, call_service, dial_server};
use snapdisk_runtime::system::create_runtime;
use snapdisk_security::TlsNetwork;

use crate::harness::{
    Cluster, ClusterOptions, CommandOutput, Guest, Process, run_command, run_qemu_io, wait_until,
};

/// Returns two servers with the volumes `team-1` and `private`, and the credentials `team` (writes
/// `team-*`), `reader` (reads `team-1`) and `lost` (revoked).
async fn start_cluster() -> Cluster {
    let server_config = "revoked_credentials = ['lost']\nrebalancing = false".to_owned();
    let options = ClusterOptions {
        server_count: 2,
        has_credentials: true,
        server_config,
        ..Default::default()
    };
    let cluster = Cluster::start_with_options(options).await;
    for arguments in ["team --volume team-*", "reader --volume team-1 --read-only", "lost"] {
        let command_line = format!("credentials issue {arguments} --authority pki/authority");
        cluster.run_cli(&command_line).await.expect_success();
    }
    for name in ["team-1", "private"] {
        cluster.create_volume(name, 1 << 30).await;
    }
    cluster
}

fn load_network(cluster: &Cluster, credential: &str) -> TlsNetwork {
    TlsNetwork::load(&cluster.get_directory().join("pki").join(credential)).unwrap()
}

async fn run_qemu_io_with_tls(
    cluster: &Cluster,
    server_index: usize,
    credential: &str,
    arguments: &[&str],
) -> CommandOutput {
    let (host, port) = cluster.servers[server_index].nbd_address.split_once(':').unwrap();
    let image = format!(
        "driver=nbd,host={host},port={port},export=team-1,tls-creds=tls,tls-hostname=snapdisk"
    );
    let mut command = Command::new("qemu-io");
    command
        .current_dir(cluster.get_directory())
        .args(["--object", &format!("tls-creds-x509,id=tls,endpoint=client,dir=pki/{credential}")])
        .args(["--image-opts", &image])
        .args(arguments);
    run_command(command).await
}

/// Runs `script` with libnbd's Python binding, with a handle `h` and the export's `uri`.
async fn run_libnbd(
    cluster: &Cluster,
    credential: &str,
    export_name: &str,
    script: &str,
) -> CommandOutput {
    let uri = format!("nbds://{}/{export_name}", cluster.servers[0].nbd_address);
    let prelude = format!(
        "import nbd; h = nbd.NBD(); h.set_tls_certificates('pki/{credential}'); uri = '{uri}'"
    );
    let mut command = Command::new("/usr/bin/python3");
    command.current_dir(cluster.get_directory()).args(["-c", &format!("{prelude}\n{script}")]);
    run_command(command).await
}

#[tokio::test]
async fn qemu_and_libnbd_use_tls_directly_and_through_a_forwarder() {
    let cluster = start_cluster().await;
    run_qemu_io_with_tls(&cluster, 1, "team", &["-c", "write -P 7 0 8M"]).await.expect_success();
    assert_eq!(cluster.find_owner("team-1").await, Some(1));
    run_qemu_io_with_tls(&cluster, 0, "reader", &["-r", "-c", "read -P 7 0 8M"])
        .await
        .expect_success();
    let script = "h.connect_uri(uri); h.pwrite(b'ab', 1); print(h.pread(4, 0).hex()); h.shutdown()";
    assert_eq!(run_libnbd(&cluster, "team", "team-1", script).await.expect_success(), "07616207\n");
    let uri = cluster.create_client().get_volume("team-1").await.unwrap().uri;
    assert!(uri.starts_with("nbds://"), "{uri}");
}

/// `nbd-client` offers only TLS 1.2 by default.
#[tokio::test]
async fn kernel_client_uses_tls_1_2() {
    let guest = Guest::boot().await;
    let cluster = start_cluster().await;
    let (host, port) = cluster.servers[0].nbd_address.split_once(':').unwrap();
    let credentials = cluster.get_directory().join("pki/team").display().to_string();
    guest
        .run_script(&format!(
            "cd {credentials}
            nbd-client {host} {port} /dev/nbd0 -N team-1 -b 4096 -tlshostname snapdisk \\
                -cacertfile ca-cert.pem -certfile client-cert.pem -keyfile client-key.pem
            head -c 1M /dev/zero | tr '\\0' '\\7' |
                dd of=/dev/nbd0 bs=1M iflag=fullblock oflag=direct conv=fsync"
        ))
        .await;
    run_qemu_io_with_tls(&cluster, 1, "team", &["-c", "read -P 7 0 1M"]).await.expect_success();
}

#[tokio::test]
async fn nbd_refuses_weak_tls() {
    let cluster = start_cluster().await;
    let (host, port) = cluster.servers[0].nbd_address.split_once(':').unwrap();
    for (restriction, is_accepted) in [
        ("", true),
        (":-VERS-ALL:+VERS-TLS1.1", false),
        (":-CIPHER-ALL:+AES-128-CBC:+AES-256-CBC", false),
        (":%NO_SESSION_HASH", false),
    ] {
        let tls = format!(
            "tls-creds-x509,id=tls,endpoint=client,dir=pki/team,\
             priority=NORMAL:-VERS-TLS1.3{restriction}"
        );
        let mut command = Command::new("qemu-nbd");
        command
            .current_dir(cluster.get_directory())
            .args(["--list", "--bind", host, "--port", port, "--object", &tls])
            .args(["--tls-creds", "tls", "--tls-hostname", "snapdisk"]);
        let output = run_command(command).await;
        match is_accepted {
            true => assert!(output.expect_success().contains("team-1")),
            false => output.expect_failure("TLS handshake failed"),
        }
    }
}

#[tokio::test]
async fn nbd_refuses_plaintext_and_what_the_grant_does_not_cover() {
    let cluster = start_cluster().await;
    let plaintext_uri = cluster.servers[0].get_uri("team-1");
    run_qemu_io(&plaintext_uri, &["read 0 4k"]).await.expect_failure("TLS negotiation required");

    let directory = cluster.get_directory().join("pki");
    fs::create_dir(directory.join("anonymous")).unwrap();
    fs::copy(directory.join("team/ca-cert.pem"), directory.join("anonymous/ca-cert.pem")).unwrap();
    for credential in ["anonymous", "lost"] {
        run_qemu_io_with_tls(&cluster, 0, credential, &["-c", "read 0 4k"])
            .await
            .expect_failure("can't open");
    }

    cluster.run_cli("snapshot create private@first").await.expect_success();
    for export_name in ["private", "private@first", "absent"] {
        run_libnbd(&cluster, "team", export_name, "h.connect_uri(uri)")
            .await
            .expect_failure("policy");
    }
    let list = "h.set_opt_mode(True); h.connect_uri(uri); h.opt_list(lambda name, _: print(name))";
    assert_eq!(run_libnbd(&cluster, "team", "", list).await.expect_success(), "team-1\n");
}

#[tokio::test]
async fn read_only_grant_holds_on_the_owner_through_a_forwarder_and_after_a_move() {
    let cluster = start_cluster().await;
    let export_name = cluster.create_client().get_volume("team-1").await.unwrap().export_name;
    let handshake =
        dial_server(&load_network(&cluster, "reader"), &cluster.servers[0].nbd_address).await;
    let client = Client::start(
        &create_runtime(),
        handshake.unwrap().open_export(&export_name).await.unwrap(),
    );
    assert!(client.get_export().is_read_only());
    for owner in ["server-0", "server-1", "server-0"] {
        cluster.run_cli(&format!("volume move team-1 --to {owner}")).await.expect_success();
        let result = client.write(0, vec![1; 4096].into()).await;
        assert!(matches!(result, Err(ClientError::Server(ErrorCode::NotPermitted))), "{result:?}");
        assert_eq!(client.read(0, 4096).await.unwrap(), vec![0; 4096]);
    }
}

#[tokio::test]
async fn clients_cannot_call_as_peers_or_name_other_volumes_by_identifier() {
    let cluster = start_cluster().await;
    let address = &cluster.servers[0].nbd_address;
    for service in [Service::Peer, Service::Forward] {
        let mut handshake = dial_server(&load_network(&cluster, "admin"), address).await.unwrap();
        let error = call_service::<()>(&mut handshake, service, &()).await.unwrap_err();
        let is_refused = matches!(
            error,
            CallError::Handshake(HandshakeError::Refused { reply_type: ReplyType::ERR_POLICY, .. })
        );
        assert!(is_refused, "{error}");
    }

    let volume = cluster.create_client().get_volume("private").await.unwrap().id.parse().unwrap();
    let attachment = AttachmentId(1);
    let request = AttachRequest {
        volume,
        token: ExportToken(1),
        attachment,
        holder: String::new(),
        endpoint: None,
        is_forced: true,
        dead_attachments: Vec::new(),
        supports_single_writer: true,
        last_attachment: None,
        is_incoming: false,
    };
    for call in [
        Call::Attach(request),
        Call::Locate(Export::Volume { volume, attachment }),
        Call::Open(Export::Volume { volume, attachment }),
        Call::Open(Export::Snapshot { volume, snapshot: SnapshotId(1) }),
    ] {
        let mut handshake = dial_server(&load_network(&cluster, "team"), address).await.unwrap();
        let result: Result<(), Refusal> =
            call_service(&mut handshake, Service::Gateway, &call).await.unwrap();
        let is_refused =
            matches!(&result, Err(Refusal::Rejected(message)) if message.contains("has no access"));
        assert!(is_refused, "{call:?}: {result:?}");
    }
}

#[tokio::test]
async fn gateway_with_a_limited_credential_survives_a_failover() {
    let mut cluster = start_cluster().await;
    for (arguments, expected) in [
        ("private --credentials pki/team", "no read access to volume \"private\""),
        ("team-1 --credentials pki/reader", "no attach access to volume \"team-1\""),
    ] {
        cluster
            .run_cli(&format!("attach {arguments} --socket refused.sock"))
            .await
            .expect_failure(expected);
    }
    let arguments = ["attach", "team-1", "--socket", "team.sock", "--credentials", "pki/team"];
    let mut gateway = Process::spawn("gateway", cluster.create_command(&arguments));
    let uri = gateway.wait_for_line("nbd+unix").await;
    run_qemu_io(&uri, &["write -P 4 0 16M"]).await.expect_success();
    let owner = cluster.find_owner("team-1").await.unwrap();
    cluster.servers[owner].process.kill();
    run_qemu_io(&uri, &["read -P 4 0 16M"]).await.expect_success();
    assert!(gateway.terminate().await.success());
}

#[tokio::test]
async fn api_enforces_grants() {
    let cluster = start_cluster().await;
    let run_as = async |credential: &str, command_line: &str| {
        cluster.run_cli(&format!("{command_line} --credentials pki/{credential}")).await
    };
    for command_line in [
        "status",
        "snapshot create team-1@a",
        "volume fork team-1@a team-2",
        "gc team-1",
        "volume export team-2 team.raw",
    ] {
        run_as("team", command_line).await.expect_success();
    }
    for command_line in [
        "volume show team-1",
        "snapshot list team-1",
        "check team-1",
        "volume export team-1@a reader.raw",
    ] {
        run_as("reader", command_line).await.expect_success();
    }
    let volumes = cluster.run_cli_json("volume list --credentials pki/reader").await;
    assert_eq!((volumes.as_array().unwrap().len(), &volumes[0]["name"]), (1, &json!("team-1")));

    for command_line in [
        "volume show private",
        "volume fork private team-3",
        "volume fork team-1 other",
        "snapshot list private",
        "snapshot diff private@a private@b",
        "check private",
        "check",
        "gc",
        "drain server-0",
    ] {
        run_as("team", command_line).await.expect_failure("credential \"team\" has no");
    }
    let arguments = ["attach", "team-1", "--socket", "team.sock"];
    let mut gateway = Process::spawn("gateway", cluster.create_command(&arguments));
    gateway.wait_for_line("nbd+unix").await;
    for command_line in [
        "volume create team-1 --size 1G",
        "volume resize team-1 --size 2G",
        "volume delete team-1",
        "volume restore team-1@a",
        "volume move team-1",
        "detach team-1",
        "snapshot create team-1@b",
        "snapshot delete team-1@a",
        "snapshot schedule team-1 --off",
        "gc team-1",
    ] {
        run_as("reader", command_line).await.expect_failure("has no write access");
    }
    run_as("lost", "status").await.expect_failure("is revoked");
}

#[tokio::test]
async fn settings_command_revokes_a_credential_on_all_servers() {
    let cluster = start_cluster().await;
    let run_as_team = async |server_index: usize| {
        let url = &cluster.servers[server_index].api_url;
        cluster.run_cli(&format!("settings show --api {url} --credentials pki/team")).await
    };
    run_as_team(0).await.expect_failure("has no");
    cluster
        .run_cli("settings set --revoke reader --credentials pki/team")
        .await
        .expect_failure("has no");
    cluster.run_cli("settings set --revoke admin").await.expect_failure("cannot revoke itself");
    cluster
        .run_cli("settings set --snapshot-retention 1h")
        .await
        .expect_failure("keeps no snapshot");
    cluster.run_cli("settings set --revoke team --snapshot-retention 2days").await.expect_success();
    for index in 0..2 {
        let is_revoked = async || run_as_team(index).await.stderr.contains("is revoked");
        wait_until("the server refuses the credential", is_revoked).await;
    }
    cluster.run_cli("settings set --reinstate team").await.expect_success();
    let settings = cluster.run_cli_json("settings show").await;
    assert_eq!(settings["revoked_credentials"], serde_json::json!(["lost"]));
    assert_eq!(settings["snapshot_retention_seconds"], 2 * 24 * 3600);
}

#[tokio::test]
async fn api_requires_a_token_and_tls_and_logs_no_secret() {
    let cluster = start_cluster().await;
    let server = &cluster.servers[0];
    let token = fs::read_to_string(cluster.get_directory().join("pki/admin/api-token")).unwrap();
    let client = server.create_http_client();
    for path in ["v1/status", "v1/volumes", "metrics"] {
        let get = || client.get(format!("{}/{path}", server.api_url));
        assert_eq!(get().send().await.unwrap().status(), 401);
        assert_eq!(get().bearer_auth(format!("{token}A")).send().await.unwrap().status(), 401);
        assert_eq!(get().bearer_auth(&token).send().await.unwrap().status(), 200);
    }
    let plaintext_url = server.api_url.replace("https", "http");
    let request = client.get(format!("{plaintext_url}/v1/status")).bearer_auth(&token);
    assert_eq!(request.send().await.unwrap().status(), 400);
    let mut command = cluster.create_command(&["status", "--api", &plaintext_url]);
    command.env_remove("SNAPDISK_CREDENTIALS");
    run_command(command).await.expect_failure("requires TLS");
    cluster
        .run_cli(&format!("status --api {plaintext_url}"))
        .await
        .expect_failure("must use https");

    cluster.run_cli("credentials create other").await.expect_success();
    cluster.run_cli("status --credentials other/admin").await.expect_failure("certificate");
    let log = server.process.read_stderr();
    assert!(log.contains("credential=\"admin\"") && !log.contains(&token), "{log}");
}

#[tokio::test]
async fn cursors_work_on_any_server_and_reveal_no_name() {
    let cluster = start_cluster().await;
    let token = fs::read_to_string(cluster.get_directory().join("pki/team/api-token")).unwrap();
    let mut names = Vec::new();
    let mut cursor = None;
    for server in cluster.servers.iter().cycle() {
        let request =
            server.create_http_client().get(format!("{}/v1/volumes?limit=1", server.api_url));
        let response = request.query(&[("cursor", &cursor)]).bearer_auth(&token).send().await;
        let text = response.unwrap().text().await.unwrap();
        assert!(!text.contains("private"), "{text}");
        let page: Page<VolumeSummary> = serde_json::from_str(&text).unwrap();
        names.extend(page.items.into_iter().map(|volume| volume.name));
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    assert_eq!(names, ["team-1"]);
}

#[tokio::test]
async fn credentials_command_checks_its_arguments_before_it_creates_files() {
    let cluster = Cluster::start(0).await;
    for (arguments, expected) in [
        ("--host https://host", "expected a DNS name"),
        ("--host host:10809", "expected a DNS name"),
        ("--host é", "expected a DNS name"),
        ("--valid-for 0s", "at least 1s"),
    ] {
        let command_line = format!("credentials create pki {arguments}");
        cluster.run_cli(&command_line).await.expect_failure(expected);
    }
    let command_line = "credentials create pki --host *.example.com,host-1,10.0.0.1,fd00::1";
    cluster.run_cli(command_line).await.expect_success();

    let mut command = cluster.create_command(&["credentials", "issue", "host", "--authority", "."]);
    command.current_dir(cluster.get_directory().join("pki/authority"));
    run_command(command).await.expect_success();
    assert!(cluster.get_directory().join("pki/host/api-token").exists());
}

/// A gateway fails after 5 minutes of this error, as `gateway::rejections` shows in virtual time.
#[tokio::test]
async fn gateway_learns_that_its_credential_is_revoked() {
    let cluster = start_cluster().await;
    let address = &cluster.servers[0].nbd_address;
    let command = format!("attach team-1 --socket s --server {address} --credentials pki/lost");
    cluster.run_cli(&command).await.expect_failure("CertificateRevoked");
}
