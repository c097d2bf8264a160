"""Writes src/amalgam/_wire from the .proto files. Run it when the package needs a new message."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
PROTOS = HERE.parent.parent / "crates/wire/proto"
PACKAGE = "amalgam/_wire"


def compile_protos(*options: str) -> None:
    """Compiles copies that lie inside the package, so that no name meets one of the user's."""
    with tempfile.TemporaryDirectory() as root:
        (Path(root) / PACKAGE).mkdir(parents=True)
        names = ["local.proto", "store.proto"]
        for name in names:
            text = (PROTOS / name).read_text()
            names += sorted(set(re.findall(r'(?m)^import "(.*)"', text)) - set(names))
            text = re.sub(r'(?m)^import "', f'import "{PACKAGE}/', text)
            (Path(root) / PACKAGE / name).write_text(text)
        protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{root}", *options]
        subprocess.run([*protoc, *(f"{PACKAGE}/{name}" for name in names)], check=True)


if __name__ == "__main__":
    compile_protos(f"--python_out={HERE / 'src'}", f"--pyi_out={HERE / 'src'}")
