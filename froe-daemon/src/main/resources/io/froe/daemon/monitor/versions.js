// Draws the cluster version, and the nodes by role and by the versions that they support.

import { callApi } from "./api.js";
import { createElement, createQueryRenderer, createTable, formatCount } from "./elements.js";

const MAX_NAME_COUNT = 20;

export const renderVersions = createQueryRenderer(
  "versions",
  () => ({}),
  async () => {
    const report = await callApi("GetVersions");
    const groups = Map.groupBy(report.members, (member) => `${member.role} ${formatVersions(member)}`);
    const rows = [...groups.values()].map((members) => [members[0].role, formatVersions(members[0]), formatCount(members.length), formatNames(members)]);
    return [createElement("p", {}, describeVersion(report)), createTable(["Role", "Supports", "Count", "Nodes"], rows)];
  },
);

function describeVersion({ clusterVersion, newestVersion, blockers }) {
  if (clusterVersion === newestVersion) return `Cluster version ${clusterVersion}, finalized.`;
  const nextStep = blockers.length > 0 ? `upgrade or start every node that does not support version ${newestVersion}` : "bin/froe admin version --finalize";
  return `Cluster version ${clusterVersion}; any node can still go back. Next step: ${nextStep}`;
}

// A DataNode is not asked itself, and the NameNode lists a dead one for a minute.
function formatVersions({ role, supportedVersions }) {
  if (!supportedVersions) return "unreachable";
  const versions = [...new Set([supportedVersions.min, supportedVersions.max])].join("-");
  return role === "datanode" ? `${versions} when last registered` : versions;
}

function formatNames(members) {
  const names = members.slice(0, MAX_NAME_COUNT).map((member) => member.name);
  return names.join(", ") + (members.length > names.length ? ", \u2026" : "");
}
