//! The commands for tenants, and the reach of a tenant's credential.

use reqwest::Method;
use serde_json::Value;
use snapdisk_format::cluster::CLUSTER_RECORD_KEY;

use super::*;
use crate::store::connect_to_store;

/// Returns two servers with the template `base` and the volume `plain`, which have no tenant, the
/// volumes `own` of `acme` and `secret` of `rival`, and a snapshot `s` of each.
async fn start_tenant_cluster() -> Cluster {
    let options = ClusterOptions { server_count: 2, has_credentials: true, ..Default::default() };
    let cluster = Cluster::start_with_options(options).await;
    for command_line in [
        "tenant create acme --max-volumes 3 --max-size 1G",
        "tenant create rival",
        "credentials issue acme --tenant acme --template base* --authority pki/authority",
        "volume create base --size 1M",
        "volume create plain --size 1M --label env=prod",
        "volume create secret --size 1M --tenant rival --label env=prod",
        "volume create base-fake --size 1M --tenant rival",
        "volume create own --size 1M --label env=prod --credentials pki/acme",
    ] {
        cluster.run_cli(command_line).await.expect_success();
    }
    for name in ["base", "plain", "secret", "own"] {
        cluster.run_cli(&format!("snapshot create {name}@s")).await.expect_success();
    }
    cluster
}

async fn run_as_tenant(cluster: &Cluster, command_line: &str) -> CommandOutput {
    cluster.run_cli(&format!("{command_line} --credentials pki/acme")).await
}

async fn list_names(cluster: &Cluster, command_line: &str) -> String {
    let items = cluster.run_cli_json(command_line).await;
    let names = items.as_array().unwrap().iter().map(|item| item["name"].as_str().unwrap());
    names.collect::<Vec<_>>().join(" ")
}

#[tokio::test]
async fn tenant_forks_imports_labels_and_reads_its_usage() {
    let cluster = start_tenant_cluster().await;
    fs::write(cluster.get_directory().join("image.raw"), vec![7; 1 << 20]).unwrap();
    for command_line in [
        "volume fork base@s fork --label env=test --label team=web",
        "volume import image image.raw --label team=web",
        "volume export image copy.raw",
        "volume set own --label env= --label team=db --durability store",
        "volume resize own --size 2M",
        "volume restore own@s",
        "volume reset-export own",
        "snapshot holds own",
    ] {
        run_as_tenant(&cluster, command_line).await.expect_success();
    }
    for (command_line, expected) in [
        ("volume fork base@s extra", "it has 3 volume(s), and max_volumes is 3"),
        ("volume import extra image.raw", "max_volumes is 3"),
        ("volume resize own --size 1G", "max_size_bytes is 1073741824"),
        ("volume create extra --size 1M --tenant rival", "no write access to tenant"),
        ("volume create extra --size 1M --label env", "is not KEY=VALUE"),
        ("volume set own --max-iops 0", "cannot change max_iops"),
        ("volume list --tenant rival", "no read access to tenant"),
        ("volume delete base --with-snapshots", "no write access"),
        ("volume fork base-fake extra", "volume base-fake does not exist"),
        ("tenant show rival", "no read access"),
        ("tenant set acme --max-volumes 9", "is limited to tenant acme"),
    ] {
        run_as_tenant(&cluster, command_line).await.expect_failure(expected);
    }
    for (command_line, expected) in [
        ("volume list --credentials pki/acme", "fork image own"),
        ("volume usage --credentials pki/acme", "fork image own"),
        ("volume list --label env=prod --credentials pki/acme", ""),
        ("volume list --label env=prod", "plain secret"),
        ("volume list --tenant acme --label team=web --label env=test", "fork"),
        ("volume list --label team=web --prefix im", "image"),
        ("volume list --prefix base", "base base-fake"),
        ("tenant list", "acme rival"),
        ("tenant list --credentials pki/acme", "acme"),
    ] {
        assert_eq!(list_names(&cluster, command_line).await, expected, "{command_line}");
    }
    let tenant = cluster.run_cli_json("tenant show acme --credentials pki/acme").await;
    assert_eq!(
        (&tenant["volume_count"], &tenant["provisioned_bytes"]),
        (&json!(3), &json!(3 << 20))
    );
    assert_eq!(tenant["io"]["written_bytes"], 1 << 20);
    assert!(tenant["stored_bytes"].as_u64().unwrap() > 0);

    assert_eq!(cluster.run_cli_json("volume fork secret@s copy").await["tenant"], "rival");
    cluster.run_cli("tenant delete rival").await.expect_failure("has 3 volume(s)");
    for name in ["secret", "copy", "base-fake"] {
        cluster.run_cli(&format!("volume delete {name} --with-snapshots")).await.expect_success();
    }
    cluster.run_cli("tenant delete rival").await.expect_success();
    assert_eq!(list_names(&cluster, "tenant list").await, "acme");
}

/// The calls are those of the OpenAPI document, so a new route is tested too.
#[tokio::test]
async fn no_api_call_of_a_tenant_reaches_another_volume() {
    let cluster = start_tenant_cluster().await;
    let token = fs::read_to_string(cluster.get_directory().join("pki/acme/api-token")).unwrap();
    let (server, client) = (&cluster.servers[0], cluster.servers[0].create_http_client());
    let send = async |method: &str, path: &str, body: Option<&Value>| {
        let method = Method::from_bytes(method.to_uppercase().as_bytes()).unwrap();
        let url = format!("{}{path}", server.api_url.trim_end_matches('/'));
        let mut request = client.request(method, url).bearer_auth(token.trim());
        if let Some(body) = body {
            request = request.json(body);
        }
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    };
    let bodies = json!({
        "fork": {"name": "stolen"},
        "resize": {"size_bytes": 2 << 20},
        "restore": {"snapshot": "s"},
        "snapshots": {"name": "t"},
        "settings": {"labels": {"a": "b"}},
        "detach": {"attachment_id": "0000000000000001", "force": true},
        "volumes": {"name": "stolen", "size_bytes": 4096, "tenant": "rival"},
    });
    let (admin, empty_body) = (cluster.create_client(), json!({}));
    let before = admin.list_volumes().await.unwrap();
    let document: Value =
        serde_json::from_str(&send("get", "/openapi.json", None).await.1).unwrap();
    for (route, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let body = bodies.get(route.rsplit('/').next().unwrap()).unwrap_or(&empty_body);
            let body = operation.get("requestBody").map(|_| body);
            let mut responses = Vec::new();
            for name in ["absent", "secret", "plain"] {
                let path = route.replace("{name}", name).replace("{id}", "0000000000000001");
                let path = path.replace("{snapshot}", "s").replace("{newer}", "s");
                let (status, text) = send(method, &path, body).await;
                responses.push((status, text.replace(name, "NAME")));
            }
            let (status, text) = &responses[1];
            let is_empty_result = route.contains("/holds") || route.ends_with("/write-loss");
            if route.contains("{name}") {
                assert!(
                    responses.iter().all(|it| *it == responses[0]),
                    "{method} {route}: {responses:?}"
                );
                assert!([403, 404].contains(status) || is_empty_result, "{method} {route}: {text}");
            } else {
                assert!(*status == 403 || method == "get", "{method} {route}: {text}");
                assert!(
                    *status == 403 || !text.contains("rival") && !text.contains("NAME"),
                    "{route}: {text}"
                );
            }
        }
    }
    assert_eq!(send("get", "/metrics", None).await.0, 403);
    // A server may have cached the source of this fork.
    for server in &cluster.servers {
        let fork = format!("volume fork secret@s copy-{} --api {}", server.name, server.api_url);
        cluster.run_cli(&fork).await.expect_success();
    }
    run_as_tenant(&cluster, "volume fork secret@s stolen").await.expect_failure("does not exist");
    let mut after = admin.list_volumes().await.unwrap();
    after.retain(|volume| !volume.name.starts_with("copy-"));
    assert_eq!(after, before);
}

#[tokio::test]
async fn nbd_and_gateways_of_a_tenant_reach_only_its_volumes_and_templates() {
    let cluster = start_tenant_cluster().await;
    let (network, address) = (load_network(&cluster, "acme"), &cluster.servers[0].nbd_address);
    let open_export =
        async |name: &str| dial_server(&network, address).await.unwrap().open_export(name).await;
    let secret = cluster.create_client().get_volume("secret").await.unwrap();
    for name in ["secret", "secret@s", &secret.export_name, "plain", "base-fake", "absent"] {
        let error = open_export(name).await.err().unwrap();
        assert!(error.to_string().contains("does not exist"), "{name}: {error}");
    }
    // The first server forwards these connections.
    for (name, expected) in [("own", false), ("base", true)] {
        cluster.run_cli(&format!("volume move {name} --to server-1")).await.expect_success();
        let client = Client::start(&create_runtime(), open_export(name).await.unwrap());
        assert_eq!(client.write(0, vec![1; 4096].into()).await.is_err(), expected, "{name}");
        client.disconnect().await;
    }
    let list = "h.set_opt_mode(True); h.connect_uri(uri); h.opt_list(lambda name, _: print(name))";
    assert_eq!(run_libnbd(&cluster, "acme", "", list).await.expect_success(), "own\n");
    let describe = "h.set_opt_mode(True); h.connect_uri(uri); h.opt_info()";
    run_libnbd(&cluster, "acme", "secret", describe).await.expect_failure("nbd_opt_info");

    let (volume, attachment) = (secret.id.parse().unwrap(), AttachmentId(1));
    for call in [
        Call::Resolve { target: "secret".into() },
        Call::Resolve { target: "secret@s".into() },
        Call::Locate(Export::Volume { volume, attachment }),
        Call::Open(Export::Volume { volume, attachment }),
        Call::Open(Export::Snapshot { volume, snapshot: SnapshotId(1) }),
    ] {
        let mut handshake = dial_server(&network, address).await.unwrap();
        let result: Result<(), Refusal> =
            call_service(&mut handshake, Service::Gateway, &call).await.unwrap();
        let text = format!("{result:?}");
        assert!(
            text.contains("has no access") || text.contains("does not exist"),
            "{call:?}: {text}"
        );
    }
    run_as_tenant(&cluster, "attach base --socket refused.sock")
        .await
        .expect_failure("no attach access");
    for (target, command) in [
        ("own", "write -P 4 0 64k"),
        ("base@s --ephemeral", "read -P 0 0 4k"),
        ("fork --fork-of base@s", "write -P 5 0 4k"),
    ] {
        let command_line = format!("attach {target} --socket own.sock --credentials pki/acme");
        let arguments: Vec<_> = command_line.split(' ').collect();
        let mut gateway = Process::spawn("gateway", cluster.create_command(&arguments));
        run_qemu_io(&gateway.wait_for_line("nbd+unix").await, &[command]).await.expect_success();
        assert!(gateway.terminate().await.success());
    }
    assert_eq!(cluster.run_cli_json("volume show fork").await["tenant"], "acme");
    let command_line = "attach stolen --fork-of secret@s --socket refused.sock";
    run_as_tenant(&cluster, command_line).await.expect_failure("volume secret does not exist");
}

#[tokio::test]
async fn credentials_of_a_deleted_tenant_do_not_cover_a_new_tenant_of_that_name() {
    let cluster = start_tenant_cluster().await;
    let network = load_network(&cluster, "acme");
    let dial =
        async |index: usize| dial_server(&network, &cluster.servers[index].nbd_address).await;
    let export = dial(1).await.unwrap().open_export("base@s").await.unwrap();
    let client = Client::start(&create_runtime(), export);
    for command_line in [
        "volume delete own --with-snapshots",
        "tenant delete acme",
        "tenant create acme",
        "volume create new --size 1M --tenant acme",
        "credentials issue successor --tenant acme --authority pki/authority",
    ] {
        cluster.run_cli(command_line).await.expect_success();
    }
    let is_closed = async || client.read(0, 4096).await.is_err();
    wait_until("the second server closes the deleted tenant's connection", is_closed).await;
    run_as_tenant(&cluster, "volume show new").await.expect_failure("tenant acme was deleted");
    let open_export = async || dial(0).await.ok()?.open_export("new").await.ok();
    assert!(open_export().await.is_none());

    cluster.run_cli("volume show new --credentials pki/successor").await.expect_success();
    let successor = load_network(&cluster, "successor");
    let handshake = dial_server(&successor, &cluster.servers[1].nbd_address).await.unwrap();
    handshake.open_export("new").await.unwrap();
    // A refused creation revokes nothing.
    cluster.run_cli("tenant create acme").await.expect_failure("already exists");
    cluster.run_cli("volume show new --credentials pki/successor").await.expect_success();
}

#[tokio::test]
async fn credentials_of_a_deleted_tenant_stay_revoked_after_the_loss_of_its_record() {
    let cluster = start_tenant_cluster().await;
    cluster.run_cli("volume delete own --with-snapshots").await.expect_success();
    cluster.run_cli("tenant delete acme").await.expect_success();
    connect_to_store(&cluster).delete(&["tenants/acme".to_owned()]).await.unwrap();
    cluster.run_cli("tenant create acme").await.expect_success();
    let is_revoked =
        async || run_as_tenant(&cluster, "volume list").await.stderr.contains("is revoked");
    wait_until("the deleted tenant's credential is refused", is_revoked).await;
}

/// Gives the name `acme` to another customer, with the volume `new`, while server 0 is paused. No
/// server can then read the cluster record.
async fn reuse_tenant_name_during_a_pause() -> Cluster {
    let options = ClusterOptions { server_count: 2, has_credentials: true, ..Default::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    for command_line in
        ["tenant create acme", "credentials issue acme --tenant acme --authority pki/authority"]
    {
        cluster.run_cli(command_line).await.expect_success();
    }
    cluster.servers[0].process.pause();
    for command_line in
        ["tenant delete acme", "tenant create acme", "volume create new --size 1M --tenant acme"]
    {
        let command_line = format!("{command_line} --api {}", cluster.servers[1].api_url);
        cluster.run_cli(&command_line).await.expect_success();
    }
    let faults = json!({ "key_substring": CLUSTER_RECORD_KEY, "is_unavailable": true });
    cluster.set_store_faults(faults).await;
    cluster.servers[0].process.resume();
    cluster
}

#[tokio::test]
async fn server_with_outdated_revocations_refuses_a_tenants_api_call() {
    let cluster = reuse_tenant_name_during_a_pause().await;
    let token = fs::read_to_string(cluster.get_directory().join("pki/acme/api-token")).unwrap();
    let (server, client) = (&cluster.servers[0], cluster.servers[0].create_http_client());
    let url = format!("{}/v1/volumes/new", server.api_url.trim_end_matches('/'));
    let delete_volume =
        async || client.delete(&url).bearer_auth(token.trim()).send().await.unwrap().status();
    assert_eq!(delete_volume().await, 503);
    cluster.set_store_faults(json!({})).await;
    wait_until("the credential is revoked", async || delete_volume().await == 401).await;
    cluster.run_cli("volume show new").await.expect_success();
}

/// An open bug: a handshake does not wait for the revoked names, so that it succeeds in an outage.
#[tokio::test]
#[should_panic(expected = "the former customer's credential covers the volume")]
async fn server_with_outdated_revocations_refuses_a_tenants_nbd_client() {
    let cluster = reuse_tenant_name_during_a_pause().await;
    let script = "h.set_opt_mode(True); h.connect_uri(uri); h.opt_info(); h.opt_abort()";
    let output = run_libnbd(&cluster, "acme", "new", script).await;
    assert!(!output.status.success(), "the former customer's credential covers the volume");
}

#[tokio::test]
async fn lost_manifests_neither_hide_a_tenants_snapshots_nor_reveal_another_tenants_keys() {
    let cluster = start_tenant_cluster().await;
    let mut ids = Vec::new();
    for name in ["base", "own", "secret"] {
        let id = cluster.create_client().get_volume(name).await.unwrap().id;
        connect_to_store(&cluster).delete(&[format!("volumes/{id}/manifest")]).await.unwrap();
        ids.push(id);
    }
    let output = run_as_tenant(&cluster, "snapshot holds secret").await;
    assert!(!output.stderr.contains(&ids[2]), "{}", output.stderr);
    output.expect_success();
    for target in ["base@s", "own@s"] {
        let command_line =
            format!("attach {target} --ephemeral --socket own.sock --credentials pki/acme");
        let arguments: Vec<_> = command_line.split(' ').collect();
        let mut gateway = Process::spawn("gateway", cluster.create_command(&arguments));
        let uri = gateway.wait_for_line("nbd+unix").await;
        run_qemu_io(&uri, &["read -P 0 0 4k"]).await.expect_success();
        assert!(gateway.terminate().await.success());
    }

    // The gateway of a discarded volume learns of the deletion.
    cluster.run_cli("volume delete own --force --with-snapshots").await.expect_success();
    let (network, address) = (load_network(&cluster, "acme"), &cluster.servers[0].nbd_address);
    let export = Export::Volume { volume: ids[1].parse().unwrap(), attachment: AttachmentId(1) };
    let mut handshake = dial_server(&network, address).await.unwrap();
    let result: Result<(), Refusal> =
        call_service(&mut handshake, Service::Gateway, &Call::Locate(export)).await.unwrap();
    let text = format!("{:?}", result.unwrap_err());
    assert!(!text.contains("has no access"), "{text}");
}

/// An open bug: without both objects, the name looks like one that has never had a tenant.
#[tokio::test]
#[should_panic(expected = "the credential of a deleted tenant covers its successor")]
async fn deleted_tenant_stays_revoked_after_the_loss_of_its_record_and_its_marker() {
    let cluster = start_tenant_cluster().await;
    let options: String = (0..1000).map(|index| format!(" --revoke host-{index}")).collect();
    cluster.run_cli(&format!("settings set{options}")).await.expect_success();
    cluster.run_cli("volume delete own --with-snapshots").await.expect_success();
    cluster.run_cli("tenant delete acme").await.expect_success();
    let store = connect_to_store(&cluster);
    let markers = store.list_all("tenant-deletions/acme/", None).await.unwrap();
    store.delete(&["tenants/acme".to_owned(), markers[0].key.clone()]).await.unwrap();
    cluster.run_cli("tenant create acme").await.expect_success();
    cluster.run_cli("volume create new --size 1M --tenant acme").await.expect_success();
    let output = run_as_tenant(&cluster, "volume show new").await;
    assert!(!output.status.success(), "the credential of a deleted tenant covers its successor");
}

#[tokio::test]
async fn deleted_tenant_stays_revoked_among_1000_revoked_names_after_the_loss_of_its_record() {
    let cluster = start_tenant_cluster().await;
    let options: String = (0..1000).map(|index| format!(" --revoke host-{index}")).collect();
    cluster.run_cli(&format!("settings set{options}")).await.expect_success();
    cluster.run_cli("volume delete own --with-snapshots").await.expect_success();
    cluster.run_cli("tenant delete acme").await.expect_success();
    connect_to_store(&cluster).delete(&["tenants/acme".to_owned()]).await.unwrap();
    cluster.run_cli("tenant create acme").await.expect_success();
    cluster.run_cli("volume create new --size 1M --tenant acme").await.expect_success();
    let output = run_as_tenant(&cluster, "volume show new").await;
    assert!(!output.status.success(), "the credential of a deleted tenant covers its successor");
}

#[tokio::test]
async fn restore_of_a_deleted_tenant_revokes_the_credentials_that_were_issued_meanwhile() {
    let (_store, location) = crate::backups::start_backup_store().await;
    let cluster = start_tenant_cluster().await;
    for command_line in [
        &format!("backup create {location} own"),
        "volume delete own --with-snapshots",
        "tenant delete acme",
        "credentials issue successor --tenant acme --authority pki/authority",
        &format!("backup restore {location} own"),
        "credentials issue returned --tenant acme --authority pki/authority",
    ] {
        cluster.run_cli(command_line).await.expect_success();
    }
    let output = cluster.run_cli("volume show own --credentials pki/successor").await;
    output.expect_failure("tenant acme was deleted");
    cluster.run_cli("volume show own --credentials pki/returned").await.expect_success();
}

#[tokio::test]
async fn repeated_request_for_a_foreign_volume_gets_the_same_error() {
    let cluster = start_tenant_cluster().await;
    let token = fs::read_to_string(cluster.get_directory().join("pki/acme/api-token")).unwrap();
    let (server, client) = (&cluster.servers[0], cluster.servers[0].create_http_client());
    let url = format!("{}/v1/volumes/secret/resize", server.api_url.trim_end_matches('/'));
    for attempt in 0..2 {
        let request = client.post(&url).bearer_auth(token.trim()).header("Idempotency-Key", "key");
        let response = request.json(&json!({"size_bytes": 2 << 20})).send().await.unwrap();
        assert_eq!(response.status(), 404, "attempt {attempt}");
    }
}
