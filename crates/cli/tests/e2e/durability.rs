//! The commands that choose and show a volume's durability class.

use crate::harness::Cluster;

#[tokio::test]
async fn class_is_chosen_inherited_and_changed() {
    let cluster = Cluster::start(1).await;
    std::fs::write(cluster.get_directory().join("image"), [7; 4096]).unwrap();
    for (arguments, expected) in [
        ("create a --size 1G", "store"),
        ("create b --size 1G --durability Replicated", "replicated"),
        ("fork b c", "replicated"),
        ("fork b d --durability store", "store"),
        ("import e image --durability replicated", "replicated"),
        ("set a --durability replicated", "replicated"),
        ("show a", "replicated"),
    ] {
        let volume = cluster.run_cli_json(&format!("volume {arguments}")).await;
        assert_eq!(volume["durability"], expected, "{arguments}");
    }
    assert_eq!(cluster.run_cli_json("volume list").await[0]["durability"], "replicated");
    let output = cluster.run_cli("volume set a --durability fast").await;
    output.expect_failure("expected store or replicated");
    cluster.run_cli("volume set a").await.expect_failure("--durability");
}
