"""Writes src/amalgam/_wire from the .proto files. Run it when the package needs a new message."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
PROTOS = HERE.parent.parent / "crates/wire/proto"
FILES = ["txn.proto", "deadlock.proto", "local.proto"]
PACKAGE = "amalgam/_wire"


def compile_protos(*options: str) -> None:
    """Compiles copies that lie inside the package, so that no name meets one of the user's."""
    with tempfile.TemporaryDirectory() as root:
        (Path(root) / PACKAGE).mkdir(parents=True)
        for name in FILES:
            text = re.sub(r'(?m)^import "', f'import "{PACKAGE}/', (PROTOS / name).read_text())
            (Path(root) / PACKAGE / name).write_text(text)
        protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{root}", *options]
        subprocess.run([*protoc, *(f"{PACKAGE}/{name}" for name in FILES)], check=True)


if __name__ == "__main__":
    compile_protos(f"--python_out={HERE / 'src'}", f"--pyi_out={HERE / 'src'}")
