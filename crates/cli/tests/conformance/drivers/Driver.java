import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.AmalgamException;
import amalgam.OutcomeUnknownException;
import amalgam.Plan;
import amalgam.RejectedException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Locale;
import javax.transaction.RollbackException;
import javax.transaction.SystemException;

/** The Java package's driver, which goes through JTA. ../README.md says what it must do. */
final class Driver {
  public static void main(String[] arguments) throws Exception {
    var amalgam = Amalgam.connect();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    var output = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    for (String line; (line = input.readLine()) != null; ) {
      try {
        output.println(obey(amalgam, line.split(" ", -1)));
      } catch (AmalgamException error) {
        output.println(describe(error));
      } catch (RollbackException | SystemException error) {
        output.println(describe((AmalgamException) error.getCause()));
      }
    }
  }

  private static String obey(Amalgam amalgam, String[] words) throws Exception {
    var manager = amalgam.transactionManager();
    switch (words[0]) {
      case "begin":
        if (manager.getTransaction() != null) {
          manager.rollback();
        }
        manager.setTransactionTimeout(Integer.parseInt(words[1]) / 1000);
        manager.begin();
        return "ok " + amalgam.current().id();
      case "call":
        var request = HexFormat.of().parseHex(words[3]);
        var reply = amalgam.current().call(Integer.parseInt(words[1]), words[2], request);
        return "ok " + HexFormat.of().formatHex(reply);
      case "plan":
        return "ok " + runPlan(amalgam, words);
      case "commit":
        manager.commit();
        return "ok";
      case "abort":
        manager.rollback();
        return "ok";
      case "resolve":
        return amalgam.resolve(words[1]) ? "ok committed" : "ok aborted";
      default:
        throw new IllegalArgumentException(words[0]);
    }
  }

  private static String runPlan(Amalgam amalgam, String[] words) {
    var plan = new Plan();
    if (!words[1].equals("-")) {
      plan.once(words[1], Integer.parseInt(words[2]), words[3]);
    }
    for (int at = 4; at < words.length; at += 3) {
      plan.call(Integer.parseInt(words[at]), words[at + 1], HexFormat.of().parseHex(words[at + 2]));
    }
    var replies = amalgam.runPlan(plan).replies().stream().map(HexFormat.of()::formatHex);
    return String.join(",", replies.toList());
  }

  private static String describe(AmalgamException error) {
    if (error instanceof AbortedException abort) {
      var place = abort.planCall().isPresent() ? " " + abort.planCall().getAsInt() : "";
      return "aborted " + abort.reason().name().toLowerCase(Locale.ROOT) + place;
    }
    if (error instanceof RejectedException) {
      return "rejected " + error.getMessage();
    }
    return error instanceof OutcomeUnknownException ? "unknown" : "refused";
  }
}
