//! Each SDK installs outside the checkout, from a built package and from a git URL, and then runs the
//! first example of its guide.

#[path = "sdk/fleet.rs"]
#[expect(dead_code, reason = "the SDK's tests use the rest")]
mod fleet;

use std::fs;

use tokio::process::Command;

use self::fleet::Fleet;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A user's directory, with a cluster, a repository of the working tree, and a clone of that.
struct Outside(Fleet);

impl Outside {
    /// The first code block of `guide` that is in `language` becomes the file `example`.
    async fn new(guide: &str, language: &str) -> Self {
        let outside = Self(Fleet::start_with(3, &["inventory"], |_| {}).await);
        let guide = fs::read_to_string(format!("{ROOT}/docs/{guide}")).unwrap();
        let block = guide.split_once(&format!("```{language}\n")).unwrap().1;
        fs::write(outside.0.path("example"), block.split_once("```").unwrap().0).unwrap();
        let script = r#"
            ln -s cluster .amalgam
            export GIT_CONFIG_GLOBAL=/dev/null
            git init -q --bare repository
            tree() { git --git-dir "$PWD/repository" --work-tree "$ROOT" -C "$ROOT" "$@"; }
            tree add Cargo.toml Cargo.lock clients crates dev docs examples
            tree -c user.name=test -c user.email= commit -qm "The working tree"
            git clone -q repository clone
        "#;
        outside.run(script).await;
        outside
    }

    async fn run(&self, script: &str) {
        let mut bash = Command::new("nice");
        bash.args(["bash", "-euxc", script]).current_dir(self.0.path("")).env("ROOT", ROOT);
        bash.env("VERSION", env!("CARGO_PKG_VERSION")).env("PIP_DISABLE_PIP_VERSION_CHECK", "1");
        bash.env("AMALGAM_SOCKET", self.0.cluster.socket(0));
        // The builds share their dependencies and are not optimised, which saves minutes.
        bash.env("CARGO_TARGET_DIR", self.0.path("target")).env("CARGO_PROFILE_DEV_DEBUG", "0");
        bash.env("CARGO_PROFILE_PYTHON_OPT_LEVEL", "0").env("CARGO_INCREMENTAL", "0");
        assert!(bash.kill_on_drop(true).status().await.unwrap().success());
    }
}

#[tokio::test]
async fn rust_sdk_installs_from_crates_and_from_git() {
    let outside = Outside::new("guide.md", "rust,no_run").await;
    outside.0.call(1, "inventory", "add tea 100").await;
    let from_crates = r#"
        crates="sdk wire planted tower sql postgres"
        (cd clone && cargo package -q --no-verify --exclude-lockfile $(printf -- '-p amalgam-%s ' $crates))
        rm -rf clone
        printf 'amalgam-sdk = "%s"\n[patch.crates-io]\n' $VERSION >> port/Cargo.toml
        for crate in amalgam-{sdk,wire,planted}; do
            tar -xf target/package/$crate-$VERSION.crate
            echo "$crate.path = '../$crate-$VERSION'" >> port/Cargo.toml
        done
    "#;
    let from_git = r#"(cd port && cargo add -q amalgam-sdk --git "file://$OLDPWD/repository")"#;
    for (install, moved) in [(from_crates, "3"), (from_git, "6")] {
        let script = format!(
            r#"
            cargo new -q --vcs none port
            cp example port/src/main.rs
            (cd port && cargo add -q tokio@1 --features macros,rt,time)
            cp "$ROOT/Cargo.lock" port
            {install}
            cargo run -q --manifest-path port/Cargo.toml
            rm -r port
            "#
        );
        outside.run(&script).await;
        assert_eq!(outside.0.call(2, "inventory", "count tea").await, moved);
    }
}

#[tokio::test]
async fn python_sdk_installs_from_a_wheel_and_from_git() {
    let outside = Outside::new("python.md", "python").await;
    // The wheel is built from the source distribution, so that both are tested.
    let from_wheel = r#"
        pip install -q maturin --constraint clone/clients/python/requirements-test.txt
        (cd clone/clients/python && maturin sdist --out "$OLDPWD" > /dev/null)
        rm -rf clone
        pip wheel -q --no-deps --no-cache-dir --no-build-isolation amalgam_sdk-$VERSION.tar.gz
        pip install -q amalgam_sdk-$VERSION-*.whl
    "#;
    let from_git = r#"pip install -q "amalgam-sdk @ git+file://localhost$PWD/repository#subdirectory=clients/python""#;
    for (install, added) in [(from_wheel, "100"), (from_git, "200")] {
        let script = format!(
            "python3 -m venv --clear venv; PATH=$PWD/venv/bin:$PATH\n{install}\npython example"
        );
        outside.run(&script).await;
        assert_eq!(outside.0.call(1, "inventory", "count tea").await, added);
    }
}
