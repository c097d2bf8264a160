import static org.junit.Assert.assertEquals;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.Test;

/** Runs the programs of docs/java.md outside the checkout. */
public class InstallTest {
  private static String shell(String script) throws Exception {
    var builder = new ProcessBuilder("bash", "-euc", script).redirectError(Redirect.INHERIT);
    builder.environment().remove("CLASSPATH");
    builder.environment().put("CHECKOUT", Path.of("").toAbsolutePath().toString());
    builder.environment().put("AMALGAM_SOCKET", Rig.socket(3).toString());
    var process = builder.directory(Rig.DIRECTORY.toFile()).start();
    var output = new String(process.getInputStream().readAllBytes()).strip();
    assertEquals(output, 0, process.waitFor());
    return output;
  }

  private static void assertCommits(String jar) throws Exception {
    var program = Files.readString(Path.of("docs/java.md")).split("```java\n")[1].split("```")[0];
    Files.writeString(Rig.DIRECTORY.resolve("Order.java"), program);
    Rig.sql("CREATE TABLE IF NOT EXISTS deliveries (sku TEXT, crates INT)");
    var sku = Rig.newCell();
    var run = "java -cp \"%s:$D/geronimo-jta-1.2-spec.jar:$D/mariadb-java-client.jar\" Order.java";
    var output = shell("D=/usr/share/java; " + run.formatted(jar) + " '" + Rig.url() + "' " + sku);
    assertEquals("3 in stock", output);
    assertEquals("[3]", Rig.sql("SELECT crates FROM deliveries WHERE sku = ?", sku).toString());
  }

  @Test
  public void builtJarRunsTransaction() throws Exception {
    assertCommits("amalgam.jar");
  }

  /** Debian's Spring cannot load a @Configuration, so two more beans turn @Transactional on. */
  @Test
  public void beansOfTheManualMakeMethodsTransactional() throws Exception {
    var beans = Files.readString(Path.of("docs/java.md")).split("```java\n")[2].split("```")[0];
    var program = Files.readString(Path.of("clients/java/tests/Beans.java.in"));
    Files.writeString(Rig.DIRECTORY.resolve("Beans.java"), program.replace("BEANS", beans));
    var cell = Rig.newCell();
    var run = "java -cp '%s' Beans.java '%s' %s";
    shell(run.formatted(System.getProperty("java.class.path"), Rig.url(), cell));
    assertEquals("1 1", Rig.both(cell));
  }

  /** The clone starts with a copy of the compiled dependencies, which saves a minute. */
  @Test
  public void jarFromGitUrlRunsTransaction() throws Exception {
    assertCommits(
        shell(
            "git init --quiet --bare origin\n"
                + "origin() { git --git-dir origin --work-tree \"$CHECKOUT\" \"$@\"; }\n"
                + "origin add --all\n"
                + "origin -c user.name=test -c user.email= commit --quiet --message test\n"
                + "git clone --quiet \"file://$PWD/origin\" clone\n"
                + "mkdir clone/target && cp -a \"$CARGO_TARGET_DIR/java\" clone/target\n"
                + "rm clone/target/java/*.jar\n"
                + "env -u CARGO_TARGET_DIR nice clone/clients/java/build"));
  }
}
