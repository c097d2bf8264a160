package amalgam;

/** Names a pooled branch to every process that uses its database. */
record Label(String cluster, String resource, String txn) {
  /** An earlier daemon does not tell its cluster's name. */
  static final String UNKNOWN_CLUSTER = "0";

  static boolean areOtherClusters(String one, String other) {
    return !one.equals(other) && !one.equals(UNKNOWN_CLUSTER) && !other.equals(UNKNOWN_CLUSTER);
  }

  static Label of(String cluster, String globalId) {
    String[] parts = globalId.split(":", 2);
    return new Label(cluster, parts[0], parts[1]);
  }

  /**
   * Null unless this is what {@link #text} makes.
   */
  static Label parse(String text) {
    String[] parts = text.split(":");
    return parts.length == 3 && text.endsWith(":") ? new Label(parts[0], parts[1], parts[2]) : null;
  }

  String globalId() {
    return resource + ":" + txn;
  }

  /** The last colon shows that it is whole. */
  String text() {
    return cluster + ":" + globalId() + ":";
  }
}
