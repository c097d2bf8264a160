//! The code in these guides is the code that the tests run.

const SOURCES: [&str; 3] = [
    include_str!("transports/web.rs"),
    include_str!("transports/grpc.rs"),
    include_str!("long_work.rs"),
];

#[test]
fn every_example_is_taken_from_a_test() {
    let guides = [
        include_str!("../../../../docs/transports.md"),
        include_str!("../../../../docs/long-work.md"),
    ];
    let sources = SOURCES.concat().replace("pub ", "");
    for guide in guides {
        let blocks = guide.split("```rust\n").skip(1).filter_map(|rest| rest.split("```").next());
        let items: Vec<_> = blocks.flat_map(|block| block.split("\n\n")).collect();
        assert!(!items.is_empty());
        for item in items {
            assert!(sources.contains(item.trim()), "no test runs:\n{item}");
        }
    }
}
