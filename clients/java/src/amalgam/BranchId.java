package amalgam;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** One of our Xids. Both its parts are text, so that an operator can read them. */
record BranchId(String global, String qualifier) implements Xid {
  /** "AMLG" in ASCII. */
  private static final int FORMAT = 0x414d4c47;

  private static final String POOLED = "/pool@";

  /** A transaction has one pooled branch at a resource. */
  static BranchId pooled(String global, String cluster) {
    return new BranchId(global, POOLED + cluster);
  }

  static BranchId enlisted(String global, int number, String cluster) {
    return new BranchId(global, "/" + number + "@" + cluster);
  }

  boolean isPooled() {
    return qualifier.startsWith(POOLED);
  }

  /** A cluster that was restored from a backup has a new name, but its resources' identities. */
  String cluster() {
    int sign = qualifier.indexOf('@');
    return sign < 0 ? Label.UNKNOWN_CLUSTER : qualifier.substring(sign + 1);
  }

  /** Reads the name that PostgreSQL's driver gives a branch. Null if it is not one of ours. */
  static BranchId fromPostgres(String name) {
    if (!name.matches(FORMAT + "(_([\\p{Alnum}+/]{2}([\\p{Alnum}+/][\\p{Alnum}+/=]|==))+){2}")) {
      return null;
    }
    List<String> parts =
        Arrays.stream(name.split("_"))
            .skip(1)
            .map(part -> new String(Base64.getDecoder().decode(part), ISO_8859_1))
            .toList();
    return new BranchId(parts.get(0), parts.get(1));
  }

  /** The prepared branches whose Xids have our format. */
  static List<BranchId> preparedAt(XAResource xa) throws XAException {
    Xid[] all = xa.recover(XAResource.TMSTARTRSCAN | XAResource.TMENDRSCAN);
    List<BranchId> ours = new ArrayList<>();
    for (Xid xid : all == null ? new Xid[0] : all) {
      if (xid.getFormatId() == FORMAT) {
        String global = new String(xid.getGlobalTransactionId(), ISO_8859_1);
        ours.add(new BranchId(global, new String(xid.getBranchQualifier(), ISO_8859_1)));
      }
    }
    return ours;
  }

  @Override
  public int getFormatId() {
    return FORMAT;
  }

  @Override
  public byte[] getGlobalTransactionId() {
    return global.getBytes(ISO_8859_1);
  }

  @Override
  public byte[] getBranchQualifier() {
    return qualifier.getBytes(ISO_8859_1);
  }
}
