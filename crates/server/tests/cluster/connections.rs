//! Plain connections, direct and forwarded, without faults.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use snapdisk_log::takeover::revoke_log;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{
    ClientError, Command, Cookie, ErrorCode, Extent, ExtentFlags, HandshakeError, Request, Response,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

#[test]
fn every_command_works_directly_and_forwarded() {
    run_cluster(2, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("a").await);
        let clients =
            [cluster.connect(0, &export_name).await, cluster.connect(1, &export_name).await];
        assert_eq!(cluster.get_owner_name("a").await.unwrap(), "server-0");
        for (index, client) in clients.iter().enumerate() {
            let offset = (index as u64) << 20;
            let send = |command, offset, length| {
                client.send(Request::new(command, offset, length), Bytes::new())
            };
            client.write(offset + 1, vec![7; 20_000].into()).await.unwrap();
            send(Command::WriteZeroes, offset + 2, 3).await.unwrap();
            send(Command::Trim, offset + 4096, 4096).await.unwrap();
            send(Command::Cache, offset, 8192).await.unwrap();
            client.flush().await.unwrap();
            assert_eq!(clients[1 - index].read(offset, 6).await.unwrap()[..], [0, 7, 0, 0, 0, 7]);
            let Response::Extents(extents) =
                send(Command::BlockStatus, offset, 8192).await.unwrap()
            else {
                panic!("BLOCK_STATUS returned no extents");
            };
            let flags: Vec<_> = extents.iter().map(|extent| extent.flags).collect();
            assert_eq!(flags, [ExtentFlags::empty(), ExtentFlags::all()]);
            for (command, expected) in
                [(Command::Read, ErrorCode::Invalid), (Command::WriteZeroes, ErrorCode::NoSpace)]
            {
                let result = send(command, VOLUME_BYTES - 1, 2).await;
                assert!(matches!(result, Err(ClientError::Server(code)) if code == expected));
            }
        }
    });
}

#[test]
fn disconnect_finishes_outstanding_writes() {
    run_cluster(2, async |cluster| {
        cluster.create_volume("a").await;
        for index in 0..2 {
            let client = cluster.connect(index, "a").await;
            let write = client.write(0, create_block(1));
            client.disconnect().await;
            write.await.unwrap();
        }
    });
}

#[test]
fn bad_export_names_are_refused_with_their_cause() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("a").await;
        for (export_name, cause) in [
            ("b", "does not exist"),
            ("a+1", "token"),
            ("a+x", "hexadecimal"),
            ("a@s", "snapshot"),
            ("", "name"),
        ] {
            let Err(HandshakeError::Refused { message, .. }) =
                cluster.open_export(0, export_name).await
            else {
                panic!("{export_name:?} was not refused");
            };
            assert!(message.contains(cause), "{message}");
        }
        assert_eq!(cluster.get_owner_name("a").await, None);
    });
}

#[test]
fn connection_limit_refuses_clients_but_not_peers() {
    let configure =
        |config: &mut snapdisk_server::ServerConfig| config.connections.max_connection_count = 1;
    run_configured_cluster(2, configure, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        let result = cluster.open_export(0, "v0").await;
        assert!(matches!(
            result,
            Err(HandshakeError::Refused { reply_type: ReplyType::ERR_POLICY, .. })
        ));
        let status = cluster.nodes[1].call(async |server| server.get_status().await).await.unwrap();
        assert_eq!(status.servers[0].connection_count, 1);
    });
}

#[test]
fn server_that_rejoins_forwards_no_connection_to_itself() {
    run_cluster(1, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        let log = cluster.read_manifest("v0").await.owner.unwrap().log;
        revoke_log(&cluster.runtime, &cluster.store, log).await.unwrap();
        let get_statistics = || cluster.nodes[0].server.get_statistics();
        cluster.wait_until(async || get_statistics().connection_count == 0).await;
        let connect = async |index: u32| {
            cluster.sleep(f64::from(index) / 50.0).await;
            cluster.connect(0, "v0").await
        };
        let clients = join_all((0..100).map(connect)).await;
        assert_eq!(get_statistics().connection_count, clients.len());
        assert_eq!(cluster.get_event_count("connection_forwarded"), 0);
    });
}

#[test]
fn silent_handshake_and_unfinished_payload_time_out() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("a").await;
        let network = cluster.network.get_host_network("client");
        let mut silent = network.connect("server-0").await.unwrap();
        let mut unfinished = cluster.open_export(0, "a").await.unwrap().connection;
        let header = Request::new(Command::Write, 0, 1 << 20).encode(Cookie(1));
        unfinished.writer.write_all(&header).await.unwrap();
        for connection in [&mut silent, &mut unfinished] {
            connection.reader.read_to_end(&mut Vec::new()).await.unwrap();
        }
        assert_eq!(cluster.nodes[0].server.get_statistics().engine.write_buffer_used_bytes, 0);
    });
}

#[test]
fn client_that_reads_no_replies_does_not_block_others() {
    let configure = |config: &mut snapdisk_server::ServerConfig| {
        config.connections.read_budget_bytes = 4 << 20;
        config.connections.forwarding_budget_bytes = 4 << 20;
    };
    run_in_both_confirmation_modes(2, configure, async |cluster| {
        cluster.create_volume("a").await;
        for index in 0..2 {
            let client = cluster.connect(index, "a").await;
            let mut stuck = cluster.open_export(index, "a").await.unwrap().connection;
            for cookie in 0..100 {
                let header = Request::new(Command::Read, 0, 1 << 20).encode(Cookie(cookie));
                stuck.writer.write_all(&header).await.unwrap();
            }
            cluster.sleep(0.1).await;
            let start = cluster.runtime.now();
            client.read(0, BLOCK_BYTES).await.unwrap();
            assert!(
                cluster.runtime.now() - start
                    < Duration::from_millis(10) + cluster.get_confirmation_time(1)
            );
            client.read(0, 2 << 20).await.unwrap();
        }
        assert_eq!(cluster.get_event_count("unread_replies_closed_connection"), 2);
    });
}

#[test]
fn clients_that_send_no_payload_do_not_block_a_forwarder() {
    run_cluster(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 2).await;
        let client = cluster.connect(1, "v0").await;
        let mut stuck_connections = Vec::new();
        for _ in 0..3 {
            let mut stuck = cluster.open_export(1, "v1").await.unwrap().connection;
            let header = Request::new(Command::Write, 0, 32 << 20).encode(Cookie(1));
            stuck.writer.write_all(&header).await.unwrap();
            stuck_connections.push(stuck);
        }
        for (length, limit) in [(4096, 200), (1 << 20, 2500)] {
            let write = client.write(0, vec![1; length].into());
            cluster.runtime.timeout(Duration::from_millis(limit), write).await.unwrap().unwrap();
        }
    });
}

#[test]
fn block_status_reply_covers_a_bounded_prefix_of_its_request() {
    run_cluster(1, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let request = Request::new(Command::BlockStatus, 0, VOLUME_BYTES as u32);
        let hole = Extent { length: 256 << 20, flags: ExtentFlags::all() };
        let response = client.send(request, Bytes::new()).await.unwrap();
        assert_eq!(response, Response::Extents(vec![hole]));
    });
}

#[test]
fn forwarded_disconnect_answers_requests_that_take_minutes() {
    run_cluster(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 1).await;
        crate::isolation::set_limits(cluster, Some(50), None).await.unwrap();
        let clients = join_all([0, 0, 0, 0, 1].map(|index| cluster.connect(index, "v0"))).await;
        let mut reads = Vec::new();
        for client in &clients {
            reads.extend(
                (0..1000).map(|_| client.send(Request::new(Command::Read, 0, 512), Bytes::new())),
            );
            cluster.sleep(0.1).await;
        }
        clients[4].disconnect().await;
        assert_eq!(join_all(reads).await.iter().filter(|result| result.is_err()).count(), 0);
    });
}

#[test]
fn silent_connections_lock_out_no_client() {
    let configure =
        |config: &mut snapdisk_server::ServerConfig| config.connections.max_connection_count = 16;
    run_configured_cluster(1, configure, async |cluster| {
        let established = cluster.connect_new_volumes(0, 1).await.remove(0);
        let network = cluster.network.get_host_network("silent");
        let sockets = join_all((0..1200).map(|_| network.connect(&cluster.nodes[0].name))).await;
        assert!(sockets.iter().all(Result::is_ok));
        cluster.sleep(1.0).await;
        cluster.connect(0, "v0").await.flush().await.unwrap();
        established.flush().await.unwrap();
    });
}
