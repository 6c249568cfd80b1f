//! A proxy holds a write, which the client repeats and then overwrites on a second connection.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_nbd::Client;
use snapdisk_runtime::system::create_runtime;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::harness::{Cluster, ClusterOptions, ServerProcess, connect_nbd};

/// Longer than the age at which a server refuses a write that has waited in its own socket.
const PROXY_DELAY: Duration = Duration::from_secs(3);

/// Returns whether the delayed write replaced the newer one.
async fn deliver_abandoned_write(server: &ServerProcess, export_name: &str) -> bool {
    let [initial_data, old_data, new_data] = [1, 2, 3].map(|value| Bytes::from(vec![value; 4096]));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client_stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let mut downstream = listener.accept().await.unwrap().0;
    let mut upstream = TcpStream::connect(&server.nbd_address).await.unwrap();
    // The proxy forwards only while this future is polled. Its kernel always answers keepalives.
    let mut proxy = std::pin::pin!(async {
        tokio::io::copy_bidirectional(&mut downstream, &mut upstream).await.ok();
        drop(downstream);
        std::future::pending::<()>().await;
    });
    let connect_through_proxy = async {
        let stream = client_stream.try_into().unwrap();
        let client = Client::connect(&create_runtime(), stream, export_name).await.unwrap();
        client.write(0, initial_data).await.unwrap();
        client
    };
    let first_client = tokio::select! {
        biased;
        client = connect_through_proxy => client,
        () = &mut proxy => unreachable!(),
    };

    let abandoned_write = first_client.write(0, old_data.clone());
    sleep(PROXY_DELAY).await;
    let second_client = connect_nbd(server, export_name).await.unwrap();
    second_client.write(0, old_data.clone()).await.unwrap();
    second_client.write(0, new_data.clone()).await.unwrap();
    second_client.flush().await.unwrap();
    tokio::select! {
        biased;
        _ = abandoned_write => {}
        () = &mut proxy => unreachable!(),
    }
    let data = second_client.read(0, 4096).await.unwrap();
    assert!(data == old_data || data == new_data, "the block starts with {}", data[0]);
    data == old_data
}

#[tokio::test]
#[should_panic(expected = "an abandoned write replaced a newer saved write")]
async fn abandoned_write_behind_a_proxy_is_refused() {
    let server_arguments = vec!["--lease-duration=10s".to_owned()];
    let options = ClusterOptions { server_arguments, ..ClusterOptions::default() };
    let cluster = Cluster::start_with_options(options).await;
    let volume = cluster.create_volume("a", 1 << 30).await;
    // A pause of the host makes the server close the first connection, which hides the symptom.
    for _ in 0..3 {
        let is_applied = deliver_abandoned_write(&cluster.servers[0], &volume.export_name).await;
        assert!(!is_applied, "an abandoned write replaced a newer saved write");
    }
}
