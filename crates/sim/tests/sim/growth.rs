//! What one of Quillhouse's requests costs on 40 nodes must not creep up.

use tributary_bench::quillhouse::WRITE_SHARE;
use tributary_sim::quillhouse::Setting;

#[tokio::test(start_paused = true)]
async fn a_request_on_forty_nodes_costs_no_more_calls_and_bytes_than_it_did() {
    let setting = Setting {
        nodes: 40,
        scale_each: 0.000_005,
        rate_each: 100,
        write_share: WRITE_SHARE,
        seconds: 6,
        storage_cache: 16 << 20,
        view_memory: None,
        shards: None,
        write_beat: None,
        delay: 1,
        jitter: 0,
        stalls: 0.0,
        flat_nodes: None,
        client_rate: 25,
        seed: 1,
    };
    let costs = setting.run().await.unwrap();
    assert!(costs.calls() < 0.85 && costs.bytes() < 2300.0, "{costs}");
}
