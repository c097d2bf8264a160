import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Stands between a driver and its database, and breaks their links. */
final class Relay implements AutoCloseable {
  /** One connection. While it is silent, neither end hears anything, even of the other's close. */
  static final class Link {
    Socket client;
    Socket server;
    volatile boolean isSilent;
  }

  final String url;
  volatile boolean isSilent;
  private final InetAddress address = InetAddress.getByName(Rig.ADDRESS);
  private final ServerSocket listener = new ServerSocket(0, 50, address);
  private final List<Link> links = new CopyOnWriteArrayList<>();
  private volatile String trigger;
  private volatile CompletableFuture<Link> silenced;

  Relay(String database) throws IOException {
    int port = URI.create(database.substring("jdbc:".length())).getPort();
    url = database.replace(":" + port, ":" + listener.getLocalPort());
    Rig.inBackground(
        () -> {
          while (true) {
            var link = new Link();
            link.client = listener.accept();
            link.server = new Socket(address, port);
            links.add(link);
            Rig.inBackground(() -> copy(link, link.client, link.server));
            Rig.inBackground(() -> copy(link, link.server, link.client));
          }
        });
  }

  /** Like a machine that loses its power. */
  void silenceAll() {
    isSilent = true;
    links.forEach(link -> link.isSilent = true);
  }

  /** The next link that sends this text falls silent, and the text is lost. */
  CompletableFuture<Link> silenceAt(String text) {
    silenced = new CompletableFuture<>();
    trigger = text;
    return silenced;
  }

  private Void copy(Link link, Socket from, Socket to) throws IOException {
    try {
      to.setTcpNoDelay(true);
      byte[] data = new byte[65536];
      for (int size; (size = from.getInputStream().read(data)) > 0; ) {
        var text = new String(data, 0, size, StandardCharsets.ISO_8859_1);
        if (from == link.client && trigger != null && text.contains(trigger)) {
          link.isSilent = !silenced.isDone();
          silenced.complete(link);
        }
        link.isSilent |= isSilent;
        if (link.isSilent) {
          break;
        }
        to.getOutputStream().write(data, 0, size);
      }
    } finally {
      if (!link.isSilent) {
        to.close();
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (var link : links) {
      link.client.close();
      link.server.close();
    }
  }
}
