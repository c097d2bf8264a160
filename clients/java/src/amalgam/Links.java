package amalgam;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.regex.Pattern;
import javax.sql.XADataSource;

/**
 * Refuses a link to another machine for which nobody has chosen how to use TLS. By default the
 * drivers of PostgreSQL, MariaDB and MySQL verify nothing, and go on in the clear.
 */
final class Links {
  /** Some drivers leave a choice out of the URL that they show, so this can stand in for it. */
  private static final String UNCHECKED = "amalgam.uncheckedLinks";

  private static final Pattern SERVERS =
      Pattern.compile("jdbc:(?:postgresql|mariadb|mysql)[^/]*//(?:[^/?]*@)?([^/?]*).*");
  private static final Pattern CHOICE =
      Pattern.compile(
          "(?i)[?&(,](sslmode=[^&]|usessl=|ssl(=true|&|$)|socketFactory=|localSocket=|pipe=)");
  private static final Pattern NAMED_HOST = Pattern.compile("host=([^,)]*)");

  private Links() {}

  /** Before any login is sent. A wrapper or an old driver shows its URL only once connected. */
  static void check(XADataSource database) throws SQLException {
    Object url;
    try {
      url = database.getClass().getMethod("getUrl").invoke(database);
    } catch (ReflectiveOperationException hidden) {
      return;
    }
    check(String.valueOf(url));
  }

  static void check(String url) throws SQLException {
    var servers = SERVERS.matcher(String.valueOf(url));
    if (!servers.matches() || CHOICE.matcher(url).find() || Boolean.getBoolean(UNCHECKED)) {
      return;
    }
    for (String server : servers.group(1).split(",(?![^(]*\\))")) {
      if (!isLoopback(hostOf(server))) {
        throw new SQLFeatureNotSupportedException(
            "the driver would not verify "
                + server
                + ", so anybody on the way could read and change its traffic. Put"
                + " sslmode=verify-full in PostgreSQL's URL, sslMode=verify-full in MariaDB's"
                + " (useSsl=true for its driver 2), or sslMode=VERIFY_IDENTITY in MySQL's. If you"
                + " trust the network, start Java with -D"
                + UNCHECKED
                + "=true");
      }
    }
  }

  private static String hostOf(String server) {
    var named = NAMED_HOST.matcher(server);
    return named.find() ? named.group(1) : server.replaceFirst(":\\d+$", "");
  }

  private static boolean isLoopback(String host) {
    try {
      for (InetAddress address : InetAddress.getAllByName(host)) {
        if (!address.isLoopbackAddress() && !address.isAnyLocalAddress()) {
          return false;
        }
      }
      return true;
    } catch (UnknownHostException unknown) {
      return false;
    }
  }
}
