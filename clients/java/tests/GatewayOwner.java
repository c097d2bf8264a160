import static org.junit.Assert.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;

/** The benchmark's client of the gateway. It writes HTTP by hand, to take little processor time. */
final class GatewayOwner implements AutoCloseable {
  private static int port;

  private final Socket socket = new Socket(Rig.ADDRESS, port);
  private final BufferedReader responses =
      new BufferedReader(new InputStreamReader(socket.getInputStream(), "ISO-8859-1"));

  GatewayOwner() throws IOException {
    socket.setTcpNoDelay(true);
  }

  static void startGateway() throws Exception {
    port = Rig.freePort();
    var password = "--password-file=" + Files.writeString(Rig.DIRECTORY.resolve("password"), "x");
    var listen = "--listen=" + Rig.ADDRESS + ":" + port;
    Rig.spawn("gateway", Rig.BINARY, "gateway", "--socket=" + Rig.socket(0), listen, password);
    Rig.eventually(() -> Files.readString(Rig.DIRECTORY.resolve("gateway.err")).contains("listen"));
  }

  /** Sends the request to the stores of hosts 1 and 2, in one HTTP request or in four. */
  void commit(String request, boolean isOneRequest) throws IOException {
    var rest = ", \"service\": \"inventory\", \"request\": \"" + request + "\"}";
    String[] calls = {"{\"host\": 1" + rest, "{\"host\": 2" + rest};
    if (isOneRequest) {
      post("transact", 0, "{\"calls\": [" + String.join(", ", calls) + "]}");
      return;
    }
    var txn = "transactions/" + post("transactions", 0, "").split("\"")[3];
    for (int i = 0; i < calls.length; i++) {
      post(txn + "/call", i, calls[i]);
    }
    post(txn + "/commit", calls.length, "");
  }

  private String post(String path, int answered, String body) throws IOException {
    var head = " HTTP/1.1\r\nauthorization: Bearer x\r\ncontent-length: " + body.length();
    head += "\r\namalgam-answered: " + answered;
    socket.getOutputStream().write(("POST /v1/" + path + head + "\r\n\r\n" + body).getBytes());
    var status = responses.readLine();
    int length = 0;
    for (var line = status; !line.isEmpty(); line = responses.readLine()) {
      length = line.startsWith("content-length") ? Integer.parseInt(line.split(" ")[1]) : length;
    }
    var answer = new StringBuilder();
    while (answer.length() < length) {
      answer.append((char) responses.read());
    }
    assertTrue(answer.toString(), status.contains(" 200 "));
    return answer.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
