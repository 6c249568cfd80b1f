//! Kills, panics, signals and reloads of an agent with sockets.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use reqwest::Method;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::{Value, json};
use snapdisk_nbd::{Client, Command, Cookie, Request};
use snapdisk_runtime::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::{Agent, connect_to_report};
use crate::attach::socket::reload::{encode_write, open_connection};
use crate::attach::socket::{attach_volume, expect_chunk, write_chunk};
use crate::attach::{VOLUME_BYTES, start_cluster};
use crate::harness::{Cluster, ClusterOptions, wait_until};

async fn attach_volumes(cluster: &Cluster, agent: &Agent, count: usize) -> Vec<(String, Client)> {
    let attach = async |index| {
        let name = format!("v{index}");
        cluster.create_volume(&name, VOLUME_BYTES).await;
        let client = agent.attach_and_connect(&name).await;
        (name, client)
    };
    join_all((0..count).map(attach)).await
}

#[tokio::test]
async fn restart_resumes_all_attachments_with_their_unflushed_writes() {
    let mut cluster = start_cluster(2, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let mut clients = attach_volumes(&cluster, &agent, 12).await;
    for round in 1..=4 {
        let mut uris = Vec::new();
        for (name, client) in &clients {
            write_chunk(client, round.into(), round).await;
            uris.push(agent.wait_for_state(name, "running").await["uri"].clone());
        }
        match round % 2 {
            0 => assert!(agent.process.terminate().await.success()),
            _ => agent.process.kill(),
        }
        // The servers lose all unflushed writes.
        cluster.servers.iter_mut().for_each(|server| server.process.kill());
        join_all(cluster.servers.iter_mut().map(|server| server.restart())).await;
        agent.restart().await;
        for ((name, client), uri) in clients.iter_mut().zip(uris) {
            let info = agent.wait_for_state(name, "running").await;
            assert_eq!(info["uri"], uri);
            *client = connect_to_report(&info).await;
            join_all((1..=round).map(|value| expect_chunk(client, value.into(), value))).await;
        }
    }
    write_chunk(&clients[0].1, 0, 9).await;
    agent.process.send_signal(Signal::INT);
    assert!(agent.process.wait_for_exit().await.success());
    assert_eq!(cluster.run_cli_json("host list").await, json!([]));
    expect_chunk(&attach_volume(&cluster, "v0 --socket s").await.connect_client().await, 0, 9)
        .await;
    agent.restart().await;
    assert_eq!(agent.get_gauge("attachments").await, 0);
}

#[tokio::test]
async fn restart_does_not_replace_an_attachment_that_has_ended() {
    let cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let _client = agent.attach_and_connect("work").await;
    agent.process.kill();
    cluster.run_cli("detach work --force").await.expect_success();
    for _ in 0..2 {
        agent.restart().await;
        agent.wait_for_state("work", "failed").await;
    }
    write_chunk(&agent.attach_and_connect("work").await, 0, 1).await;
}

#[tokio::test]
async fn reloads_keep_the_connections_of_all_sockets() {
    const RELOAD_COMMANDS: [&str; 3] = ["reload", "reload v1", "reload --agents"];
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    cluster.run_cli("reload").await.expect_success();
    let clients = attach_volumes(&cluster, &agent, 6).await;
    cluster.run_cli("snapshot create work@s").await.expect_success();
    let reader = agent.attach_and_connect("work@s").await;
    let is_done = &AtomicBool::new(false);
    let loads = clients.iter().map(async |(_, client)| {
        for value in (1..=255).cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
            join_all((0..4).map(|chunk| write_chunk(client, chunk, value))).await;
            join_all((0..4).map(|chunk| expect_chunk(client, chunk, value))).await;
        }
    });
    let reloads = async {
        for command in RELOAD_COMMANDS.repeat(2) {
            let targets = cluster.run_cli_json(command).await;
            assert_eq!(targets.as_array().unwrap().len(), 7, "{command}: {targets}");
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(join_all(loads), reloads);
    expect_chunk(&reader, 0, 0).await;
    assert_eq!(agent.process.read_stderr().matches("listening on").count(), 8);
}

#[tokio::test]
async fn reload_completes_only_after_a_delayed_attachment_has_opened_its_state() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    let client = agent.attach_and_connect("work").await;
    let directory = File::open(find_state_directory(&agent, "work")).unwrap();
    // The agent releases this lock with its `exec`, and its next program needs it.
    std::thread::spawn(move || {
        directory.lock().unwrap();
        std::thread::sleep(Duration::from_secs(1));
    });
    for _ in 0..2 {
        assert_eq!(cluster.run_cli_json("reload work").await, json!(["work"]));
    }
    write_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn reload_keeps_the_connection_of_an_attachment_that_is_requested_during_it() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    cluster.create_volume("new", VOLUME_BYTES).await;
    let client = agent.attach_and_connect("work").await;
    // A client that stays in its handshake delays the reload of its socket by 1 s.
    let mut silent_client = UnixStream::connect(agent.directory.join("work")).await.unwrap();
    silent_client.read_u8().await.unwrap();
    let writes_file = File::open(find_state_directory(&agent, "work").join("writes")).unwrap();
    let attach = async {
        wait_until("the reload has requested the transfer", async || {
            let is_reloaded = agent.process.read_stderr().matches("listening on").count() > 1;
            writes_file.try_lock().map(|()| writes_file.unlock()).is_err() || is_reloaded
        })
        .await;
        let body = json!({ "socket": agent.directory.join("new") });
        loop {
            let request = agent.http_client.put("http://agent/v1/attachments/new").json(&body);
            if let Ok(response) = request.send().await {
                break connect_to_report(&response.json().await.unwrap()).await;
            }
        }
    };
    let (output, new_client) = tokio::join!(cluster.run_cli("reload"), attach);
    if !output.stderr.contains("stalled requests") {
        output.expect_success();
    }
    write_chunk(&client, 0, 1).await;
    write_chunk(&new_client, 0, 1).await;
}

#[tokio::test]
async fn reload_near_the_descriptor_limit_keeps_all_connections() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    let clients = attach_volumes(&cluster, &agent, 12).await;
    let pid = agent.process.get_pid();
    // Each limit is lower than the previous one, since raising it needs a capability.
    for (free_count, is_refused) in [(80, false), (20, true)] {
        let limit = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64 + free_count;
        let limits = Rlimit { current: Some(limit), maximum: Some(limit) };
        prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limits).unwrap();
        let output = cluster.run_cli("reload").await;
        join_all(clients.iter().map(|(_, client)| write_chunk(client, 0, 1))).await;
        match is_refused {
            true => output.expect_failure("RLIMIT_NOFILE"),
            false => drop(output.expect_success()),
        }
    }
}

#[tokio::test]
async fn reload_is_refused_if_renewed_credentials_lack_one_volume() {
    let options = ClusterOptions { server_count: 1, has_credentials: true, ..Default::default() };
    let cluster = Cluster::start_with_options(options).await;
    let issue = "credentials issue host --authority pki/authority --attach-only";
    cluster.run_cli(&format!("{issue} --output current")).await.expect_success();
    cluster.run_cli(&format!("{issue} --output renewed --volume v0")).await.expect_success();
    let agent = Agent::start(&cluster, &["--credentials", "current"]).await;
    let clients = attach_volumes(&cluster, &agent, 2).await;
    for entry in fs::read_dir(agent.directory.join("renewed")).unwrap().map(Result::unwrap) {
        fs::rename(entry.path(), agent.directory.join("current").join(entry.file_name())).unwrap();
    }
    cluster.run_cli("snapshot create v1@s").await.expect_success();
    wait_until("the agent uses the renewed credentials", async || {
        agent.send_request(Method::DELETE, "/v1@s", "").await;
        !agent.put_socket("v1@s").await.0.is_success()
    })
    .await;
    cluster.run_cli("reload").await.expect_failure("cannot resume v1");
    write_chunk(&clients[1].1, 0, 1).await;
}

fn find_state_directory(agent: &Agent, name: &str) -> PathBuf {
    let entries = fs::read_dir(agent.directory.join("state")).unwrap();
    let path = entries.map(|entry| entry.unwrap().path()).find(|path| {
        let record = fs::read(path.join("record.json")).unwrap_or_default();
        serde_json::from_slice::<Value>(&record).is_ok_and(|it| it["target"] == name)
    });
    path.unwrap()
}

/// Gives the first page of the ring of `name` a frame that does not exist, which breaks an invariant.
fn damage_page_table(agent: &Agent, name: &str) {
    const PAGE_TABLE_OFFSET: u64 = 64;
    let path = find_state_directory(agent, name).join("writes");
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0xff; 4], PAGE_TABLE_OFFSET).unwrap();
}

#[tokio::test]
async fn panic_of_one_attachment_restarts_the_agent_and_a_second_one_suspends_it() {
    let cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    cluster.create_volume("faulty", VOLUME_BYTES).await;
    let mut client = agent.attach_and_connect("work").await;
    for (round, expected_text) in [(1, "has ended"), (2, "two panics")] {
        write_chunk(&client, round.into(), round).await;
        let faulty_client = agent.attach_and_connect("faulty").await;
        write_chunk(&faulty_client, 0, 1).await;
        damage_page_table(&agent, "faulty");
        faulty_client.write(0, vec![0; 4096].into()).await.unwrap_err();
        wait_until("the agent has restarted", async || {
            agent.process.read_stderr().matches("listening on").count() > round.into()
        })
        .await;
        assert!(agent.process.is_running());
        client = connect_to_report(&agent.wait_for_state("work", "running").await).await;
        expect_chunk(&client, round.into(), round).await;
        let info = agent.wait_for_state("faulty", "failed").await;
        assert!(info["error"]["message"].as_str().unwrap().contains(expected_text), "{info}");
        cluster.run_cli("detach faulty --force").await.expect_success();
    }
    assert!(agent.process.read_stderr().contains("a mapped page has a frame"));
}

/// An open bug: a panic replaces the program without a stop of its connections.
#[tokio::test]
#[should_panic(expected = "the panic has closed the connection of another attachment")]
async fn panic_of_one_attachment_keeps_the_connections_of_the_others() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    cluster.create_volume("faulty", VOLUME_BYTES).await;
    let client = agent.attach_and_connect("work").await;
    let faulty_client = agent.attach_and_connect("faulty").await;
    write_chunk(&faulty_client, 0, 1).await;
    damage_page_table(&agent, "faulty");
    faulty_client.write(0, vec![0; 4096].into()).await.unwrap_err();
    client.read(0, 1).await.expect("the panic has closed the connection of another attachment");
}

#[tokio::test]
async fn restart_resumes_a_deleted_snapshot() {
    let cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let writer = agent.attach_and_connect("work").await;
    write_chunk(&writer, 0, 1).await;
    cluster.run_cli("snapshot create work@s").await.expect_success();
    let uri = agent.put_socket("work@s").await.1["uri"].clone();
    write_chunk(&writer, 0, 2).await;
    for command in ["snapshot delete work@s", "snapshot create work@s"] {
        cluster.run_cli(command).await.expect_success();
        agent.restart().await;
        let info = agent.wait_for_state("work@s", "running").await;
        assert_eq!(info["uri"], uri);
        expect_chunk(&connect_to_report(&info).await, 0, 1).await;
    }
    agent.expect_detach("/work@s").await;
    expect_chunk(&agent.attach_and_connect("work@s").await, 0, 2).await;
}

/// A restart with other addresses compares the clusters at once. Any other does so after 3 s.
#[tokio::test]
async fn cluster_comparison_ignores_the_name_of_a_deleted_snapshot() {
    let cluster = start_cluster(1, "").await;
    let mut agent = Agent::start(&cluster, &[]).await;
    let mut uris = Vec::new();
    for (name, is_reused) in [("missing", false), ("reused", true)] {
        let create_template = async || {
            cluster.create_volume(name, VOLUME_BYTES).await;
            cluster.run_cli(&format!("snapshot create {name}@s")).await.expect_success();
        };
        create_template().await;
        uris.push((name, agent.put_socket(&format!("{name}@s")).await.1["uri"].clone()));
        cluster.run_cli(&format!("volume delete {name} --with-snapshots")).await.expect_success();
        if is_reused {
            create_template().await;
        }
    }
    agent.process.kill();
    let agent = Agent::start(&cluster, &["--server", &cluster.servers[0].nbd_address]).await;
    for (name, uri) in uris {
        let get_info = async || agent.send_request(Method::GET, &format!("/{name}@s"), "").await.1;
        wait_until("the resume has ended", async || get_info().await["state"] != "resuming").await;
        let info = get_info().await;
        assert_eq!((&info["state"], &info["uri"]), (&json!("running"), &uri), "{info}");
        expect_chunk(&connect_to_report(&info).await, 0, 0).await;
    }
}

/// The agent does not count an unread reply as a stalled request, so the reload stops the connections.
#[tokio::test]
async fn cancelled_reload_continues_a_connection_that_awaits_a_reply() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &[]).await;
    let client = agent.attach_and_connect("work").await;
    let uri = agent.put_socket("work").await.1["uri"].as_str().unwrap().parse().unwrap();
    let Connection { mut reader, mut writer, .. } = open_connection(&uri).await;
    writer.write_all(&Request::new(Command::Read, 0, 16 << 20).encode(Cookie(1))).await.unwrap();
    reader.read_u8().await.unwrap();
    cluster.run_cli("reload").await.expect_failure("stalled requests");

    writer.write_all(&encode_write(1)).await.unwrap();
    wait_until("the write is applied", async || client.read(0, 1).await.unwrap()[0] == 1).await;
}
