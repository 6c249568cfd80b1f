
#[tokio::test]
async fn stalled_clients_delay_no_other_volume_for_long() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", SIZE).await.export_name;
    cluster.create_volume("stalled", SIZE).await;
    let (checker, session) = create_checker();
    let mut stalled_connections = Vec::new();
    for server in &cluster.servers {
        let client = open_client(server, &export_name, false).await;
        let client = CheckedClient::new(client, checker.clone(), session);
        // Together these ask for more than the server's budgets, and then neither send nor read.
        for command in [Command::Write, Command::Read] {
            for _ in 0..10 {
                let mut connection = open_raw_connection(server, "stalled").await;
                let header = Request::new(command, 0, MAX_PAYLOAD_BYTES).encode(Cookie(1));
                connection.writer.write_all(&header.repeat(4)).await.unwrap();
                stalled_connections.push(connection);
            }
        }
        let operations = async {
            client.write(4096, 8192, true).await?;
            client.read(0, 1 << 20).await
        };
        timeout(HANG_TIMEOUT, operations).await.unwrap().unwrap();
    }
}
