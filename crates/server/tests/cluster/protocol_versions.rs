//! Servers and gateways that do not share a protocol say so.

use std::time::Duration;

use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_nbd::option::{OptionCode, ReplyType};
use snapdisk_nbd::{HandshakeError, ServerHandshake};
use snapdisk_protocol::{Service, dial_server, encode_message};
use snapdisk_runtime::Task;

use crate::harness::*;

const FOREIGN_MESSAGE: &str = "a message of another release";

/// Listens at `address` like a server of another release, which refuses every call.
fn start_foreign_server(cluster: &Cluster, address: &str) -> Task<()> {
    let (listener, runtime) = (cluster.network.listen(address, address), cluster.runtime.clone());
    cluster.runtime.spawn(async move {
        while let Ok(connection) = listener.accept().await {
            runtime.spawn_detached(async move {
                let Ok(mut handshake) = ServerHandshake::start(connection).await else { return };
                while let Ok(Some(_)) = handshake.read_event().await {
                    let _ = handshake.reject(ReplyType::ERR_UNSUP, FOREIGN_MESSAGE).await;
                }
            });
        }
    })
}

async fn attach_gateway(cluster: &Cluster, servers: &[&str]) -> Result<NbdGateway, GatewayError> {
    let config = GatewayConfig::new("v0", servers.iter().map(|&it| it.into()).collect(), "gateway");
    NbdGateway::attach(cluster.runtime.clone(), cluster.network.get_host_network("gateway"), config)
        .await
}

#[test]
fn call_of_another_version_is_refused_with_both_versions() {
    run_cluster(1, async |cluster| {
        let network = cluster.network.get_host_network("client");
        for service in [Service::Peer, Service::Forward, Service::Gateway, Service::Replica] {
            let code = service.get_option_code();
            for (code, expected) in [
                (OptionCode(code.0 + 1), "protocol, not version 2"),
                (code, "cannot decode the request"),
            ] {
                let mut handshake = dial_server(&*network, "server-0").await.unwrap();
                handshake.send_option(code, &encode_message(&"UnknownCall")).await.unwrap();
                let result = handshake.read_reply(code).await;
                let Err(HandshakeError::Refused { reply_type, message }) = result else {
                    panic!("{service:?} was not refused");
                };
                assert_eq!(reply_type, ReplyType::ERR_UNSUP);
                assert!(message.contains("server-0") && message.contains(expected), "{message}");
            }
        }
    });
}

#[test]
fn attach_fails_at_once_only_if_every_server_refuses_the_protocol() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let _server = start_foreign_server(cluster, "foreign");
        let start = cluster.runtime.now();
        let error = attach_gateway(cluster, &["foreign"]).await.err().unwrap();
        assert!(error.to_string().contains(FOREIGN_MESSAGE), "{error}");
        assert!(cluster.runtime.now() - start < Duration::from_secs(1));
        attach_gateway(cluster, &["foreign", "server-0"]).await.unwrap();
    });
}
