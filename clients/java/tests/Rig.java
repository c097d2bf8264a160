import static org.junit.Assert.assertEquals;

import amalgam.Amalgam;
import amalgam.Resource;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.sql.DataSource;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;
import org.mariadb.jdbc.MariaDbDataSource;

/** Four or six hosts with the example's stores, and a MariaDB server. They end with this JVM. */
final class Rig {
  static final int HOSTS = System.getenv().getOrDefault("SIX_REPLICAS", "").isEmpty() ? 4 : 6;
  /** A loopback address that only this process uses, so that nobody else takes its ports. */
  static final String ADDRESS = ownAddress();

  static final Path DIRECTORY = Path.of(System.getProperty("rig.directory"));
  static final String BINARY = System.getProperty("rig.binary");
  /** In /tmp, the start of any other MariaDB would wipe our temporary tables. */
  private static final String TEMPORARY = "--tmpdir=" + DIRECTORY;

  /** Below those that the kernel gives to clients. */
  private static final AtomicInteger PORTS =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(20_000, 30_000));

  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final List<Process> OTHER_CLUSTERS = new ArrayList<>();

  private static int port;
  private static Process database;

  static {
    Runtime.getRuntime().addShutdownHook(new Stop());
    try {
      start();
    } catch (Exception error) {
      throw new IllegalStateException(error);
    }
  }

  private static void start() throws Exception {
    command("init", "--hosts", "" + HOSTS);
    // Frequent checkpoints for the tests, and the default for the benchmark.
    if (!Boolean.getBoolean("rig.defaults")) {
      var config = socket(0).resolveSibling("amalgam.toml");
      var settings = "[settings]\ncheckpoint_bytes = 2000\n";
      Files.writeString(config, Files.readString(config).replace("[settings]\n", settings));
    }
    spawn("up", BINARY, "up", "--foreground", "--dir", DIRECTORY.resolve("c"));
    port = freePort();
    var data = "--datadir=" + DIRECTORY.resolve("data");
    var login = "--auth-root-authentication-method=normal";
    var install = spawn("install", "mariadb-install-db", "--no-defaults", data, login, TEMPORARY);
    assertEquals(0, install.waitFor());
    startDatabase();
    sql("CREATE TABLE cells (name VARCHAR(64) PRIMARY KEY, n BIGINT NOT NULL)");
    eventually(() -> Files.readString(DIRECTORY.resolve("up.log")).endsWith("\n\n"));
  }

  /** A class of its own, so that it also runs if this one has failed to start. */
  private static final class Stop extends Thread {
    @Override
    public void run() {
      var children = ProcessHandle.current().descendants().toList();
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static String ownAddress() {
    long pid = ProcessHandle.current().pid();
    return "127." + (128 + (pid >> 16)) + "." + (pid >> 8 & 255) + "." + (pid & 255);
  }

  /** Another port of that address. */
  static int freePort() {
    return PORTS.incrementAndGet();
  }

  static void startDatabase(String... options) throws Exception {
    var command =
        Stream.of(
            "mariadbd",
            "--no-defaults",
            "--user=" + System.getProperty("user.name"),
            "--datadir=" + DIRECTORY.resolve("data"),
            "--socket=" + DIRECTORY.resolve("mariadb.socket"),
            TEMPORARY,
            "--bind-address=" + ADDRESS,
            "--port=" + port);
    database = spawn("mariadb", Stream.concat(command, Stream.of(options)).toArray());
    eventually(() -> !sql("SELECT 1").isEmpty());
  }

  static void killDatabase() throws InterruptedException {
    database.destroyForcibly().waitFor();
  }

  static void killDaemon(int host) throws Exception {
    signalDaemon(host, "KILL");
  }

  static void signalDaemon(int host, String signal) throws Exception {
    var config = "/c/host-" + host + "/amalgam.toml";
    var daemons =
        ProcessHandle.current()
            .descendants()
            .filter(it -> it.info().commandLine().orElse("").contains(config));
    var kill = "kill -" + signal + " " + daemons.findAny().orElseThrow().pid();
    assertEquals(0, spawn("kill", "bash", "-c", kill).waitFor());
  }

  /** A daemon does not start while its dying predecessor still has the log. */
  static Process startDaemon(int host) throws Exception {
    Process[] daemon = {null};
    eventually(
        () -> {
          if (daemon[0] == null || !daemon[0].isAlive()) {
            var config = socket(host).resolveSibling("amalgam.toml");
            daemon[0] = spawn("daemon", BINARY, "daemon", config);
          }
          try (var amalgam = connect(host)) {
            return amalgam.transact(txn -> txn.call(host, "inventory", "count x")) != null;
          }
        });
    return daemon[0];
  }

  /** Runs one of the operator's commands, and returns what it printed. */
  static String command(String... arguments) throws Exception {
    var command = new ArrayList<>(List.of(BINARY));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", DIRECTORY.resolve("c").toString()));
    var process = new ProcessBuilder(command).redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(output, 0, process.waitFor());
    return output;
  }

  static Path socket(int host) {
    return DIRECTORY.resolve("c/host-" + host + "/socket");
  }

  static Amalgam connect(int host) {
    return Amalgam.connect(socket(host));
  }

  static String url() {
    return "jdbc:mariadb://" + ADDRESS + ":" + port + "/test?user=root";
  }

  static MariaDbDataSource mariadb() {
    return new MariaDbDataSource(url());
  }

  /** A database's connection as a stand-in for a queue's. Amalgam cannot see its driver. */
  static Resource.Handle disguised(XAConnection connection) throws SQLException {
    Object[] hidden = {connection.getXAResource(), connection};
    var xa = Hooks.proxy(XAResource.class, (it, verb, all) -> Hooks.forward(hidden[0], verb, all));
    return new Resource.Handle(xa, () -> ((XAConnection) hidden[1]).close());
  }

  /** A name that no test has used, with a row of its own in MariaDB. */
  static String newCell() throws SQLException {
    var name = "cell" + NAMES.incrementAndGet();
    sql("INSERT INTO cells VALUES (?, 0)", name);
    return name;
  }

  static void add(DataSource pool, String cell) throws SQLException {
    Biller.sql(pool, "UPDATE cells SET n = n + 1 WHERE name = ?", cell);
  }

  /** Runs a statement in a session that has nothing to do with Amalgam. */
  static List<String> sql(String text, Object... values) throws SQLException {
    return Biller.sql(mariadb(), text, values);
  }

  /** The cell's committed value in MariaDB, and that in host 1's store. */
  static String both(String cell) throws SQLException {
    try (var amalgam = connect(2)) {
      return sql("SELECT n FROM cells WHERE name = ?", cell).get(0)
          + " "
          + amalgam.transact(txn -> txn.call(1, "inventory", "count " + cell));
    }
  }

  /** Ends the session that the pool has lent to this thread's transaction. */
  static void killSession(DataSource pool) throws Exception {
    var session = Biller.sql(pool, "SELECT CONNECTION_ID()").get(0);
    sql("KILL " + session);
    var listed = "SELECT 1 FROM information_schema.PROCESSLIST WHERE id = " + session;
    eventually(() -> sql(listed).isEmpty());
  }

  static void awaitRowWaits(int count) throws InterruptedException {
    var status = "SELECT variable_value FROM information_schema.GLOBAL_STATUS";
    var waits = status + " WHERE variable_name = 'INNODB_ROW_LOCK_CURRENT_WAITS'";
    eventually(() -> sql(waits).equals(List.of("" + count)));
  }

  /** Starts another cluster, which soon forgets outcomes. Returns its host 0's socket. */
  static Path otherCluster(String name) throws Exception {
    var other = DIRECTORY.resolve(name);
    assertEquals(0, spawn("init", BINARY, "init", "--hosts", HOSTS, "--dir", other).waitFor());
    for (int host = 0; host < HOSTS; host++) {
      var config = other.resolve("host-" + host + "/amalgam.toml");
      var settings = "[settings]\noutcome_retention_s = 1\ncheckpoint_bytes = 2000\n";
      Files.writeString(config, Files.readString(config).replace("[settings]\n", settings));
    }
    return up(name);
  }

  /** Starts a copy of the cluster from a backup, as a restore drill does. */
  static Path restoredCluster(String name) throws Exception {
    var vault = DIRECTORY.resolve(name + "-vault");
    command("backup", "--to", vault.toString());
    var restore = spawn("restore", BINARY, "restore", vault, "--dir", DIRECTORY.resolve(name));
    assertEquals(0, restore.waitFor());
    return up(name);
  }

  private static Path up(String name) throws Exception {
    var other = DIRECTORY.resolve(name);
    OTHER_CLUSTERS.add(spawn(name, BINARY, "up", "--foreground", "--dir", other));
    eventually(() -> Files.readString(DIRECTORY.resolve(name + ".log")).endsWith("\n\n"));
    return other.resolve("host-0/socket");
  }

  static void stopOtherClusters() {
    for (var cluster : OTHER_CLUSTERS) {
      cluster.descendants().forEach(ProcessHandle::destroyForcibly);
      cluster.destroyForcibly();
    }
    OTHER_CLUSTERS.clear();
  }

  static void awaitNothingPrepared() throws InterruptedException {
    eventually(() -> sql("XA RECOVER").isEmpty());
  }

  /** Starts a JVM, whose output is added to NAME.log. */
  static Process biller(int host, String name, String... task) throws IOException {
    return biller(socket(host), name, task);
  }

  static Process biller(Path socket, String name, String... task) throws IOException {
    var command = new ArrayList<Object>(List.of("java", "-XX:TieredStopAtLevel=1", "-cp"));
    command.addAll(List.of(System.getProperty("java.class.path"), "Biller"));
    command.addAll(List.of(socket, url(), name));
    command.addAll(List.of(task));
    return spawn(name, command.toArray());
  }

  static <T> Future<T> inBackground(Callable<T> work) {
    var task = new FutureTask<>(work);
    var thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return task;
  }

  /** An exception counts as false. */
  static void eventually(Callable<Boolean> condition) throws InterruptedException {
    Exception last = null;
    for (long start = System.nanoTime(); System.nanoTime() - start < 60e9; Thread.sleep(20)) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (Exception error) {
        last = error;
      }
    }
    throw new AssertionError("it never happened", last);
  }

  static Process spawn(String log, Object... command) throws IOException {
    return new ProcessBuilder(Arrays.stream(command).map(String::valueOf).toList())
        .directory(DIRECTORY.toFile())
        .redirectOutput(Redirect.appendTo(DIRECTORY.resolve(log + ".log").toFile()))
        .redirectError(Redirect.appendTo(DIRECTORY.resolve(log + ".err").toFile()))
        .start();
  }
}
