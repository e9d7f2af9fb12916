"""Generated sequences of additions, retirements, forced removals, backups and restores.

A restart of the other sites, a backup or the loss of sites interrupts a change at one of its steps.
The rows, keys, sequences and jobs are audited after each action.
"""
import itertools
import json
import os
import random
import subprocess

import pytest

from fault_support import run_process
from forced_recovery import commit_statement
from local_cluster import EXECUTABLE, wait_until
from log_readers import create_backup, run_archive, wait_for_archive
from site_change_model import SiteChangeModel, fetch_rows, list_sites
from site_faults import (CREATE_EVENTS, SLOW_JOBS, destroy_sites, pause_retirement, restore_sites,
                         start_site_restore, start_slow_job)

# Each default seed finds another bug of release 0.4.0.
SEEDS = range(int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 0))) or (0, 3, 4, 7)
MIN_SITE_COUNT = 3  # Before each action, so that one site survives the loss of two.


class SiteChangeRun:
    def __init__(self, start_cluster, directory, seed):
        self.start_cluster = start_cluster
        self.directories = (directory / str(number) for number in itertools.count())
        self.random = random.Random(seed)
        self.cluster = start_cluster(MIN_SITE_COUNT, rtt_ms="20:20")
        self.model = SiteChangeModel()

    def choose_sites(self, count):
        sites = self.random.sample(list_sites(self.cluster), count)
        print("  sites", sites)
        return sites

    def choose_option(self, *options):
        option = self.random.choice(options)
        print("  option", option)
        return option

    def create_backup(self):
        directory = next(self.directories)
        create_backup(self.cluster, directory)
        return directory

    def replace_cluster(self, directory, *options):
        """Continues with a cluster that is restored from `directory`."""
        site_count = len(json.loads((directory / "backup" / "manifest.json").read_text())["sites"])
        restored = self.start_cluster(site_count, rtt_ms="20:20", is_started=False)
        restored.run_command("up", "--restore", directory / "backup", *options, "--base-port",
                             restored.base_port, "--nodes-per-site", 1, "--rtt-ms", restored.rtt_ms)
        self.cluster.stop()
        self.cluster = restored

    def read_epoch(self):
        return fetch_rows(self.cluster, "SELECT max(epoch) FROM interlock_topology")[0][0]

    def run_interrupted_change(self, command, step_count, changing_site=None):
        """Restarts the other sites, or continues from a backup, after one of the change's steps."""
        epoch = self.read_epoch() + self.choose_option(*range(1, step_count + 1))
        other_sites = [site for site in list_sites(self.cluster) if site != changing_site]
        with run_process([EXECUTABLE, "local", *command, "--data-dir", self.cluster.directory],
                         stdout=subprocess.DEVNULL) as process:
            wait_until(lambda: process.poll() or self.read_epoch() >= epoch, 120)
            assert not process.poll()
            if "--force" not in command and self.choose_option("restart", "backup") == "backup":
                directory = self.create_backup()
                process.wait(120)
                return self.replace_cluster(directory)
            for name in ("kill", "restart"):
                for site in other_sites:
                    self.cluster.run_command(name, site=site)
            assert process.wait(120) == 0

    def add_site(self):
        self.run_interrupted_change(
            ["add-site", "--nodes=1", f"--base-port={self.cluster.reserve_node_ports(1)}"], 3)

    def retire_site(self):
        source, target = self.choose_sites(2)
        self.run_interrupted_change(["remove-site", f"--site={source}", f"--move-to={target}"], 4,
                                    source)
        self.model.move_rows(source, target)

    def retire_lost_site(self):
        """Its source, and perhaps its target, return to a backup from before the retirement."""
        source, target, job_site = self.choose_sites(3)
        step = self.choose_option(*SLOW_JOBS)
        lost_sites = self.choose_option([source], [source, target])
        commit_statement(self.cluster.connect(job_site), CREATE_EVENTS)
        directory = self.create_backup()
        with pause_retirement(self.cluster, source, target, job_site, step):
            destroy_sites(self.cluster, *lost_sites)
            restore = start_site_restore(self.cluster, directory, lost_sites, job_site)
        restore.result()
        self.model.adopt_saved_rows(self.cluster, lost_sites)
        self.model.move_rows(source, target)
        commit_statement(self.cluster.connect(job_site), "DROP TABLE events")

    def remove_site_by_force(self):
        lost_site, other_site = self.choose_sites(2)
        job_site = self.choose_option(lost_site, other_site)
        commit_statement(self.cluster.connect(lost_site), CREATE_EVENTS)
        start_slow_job(self.cluster, self.choose_option(*SLOW_JOBS.values()), job_site)
        self.cluster.run_command("kill", site=lost_site)
        self.run_interrupted_change(["remove-site", f"--site={lost_site}", "--force"], 2, lost_site)
        sites = list_sites(self.cluster)
        self.model.discard_rows(lost_site)
        self.model.move_rows(lost_site, min(sites, key=lambda site: (site < lost_site, site)))
        self.model.audit_cluster(self.cluster)
        commit_statement(self.cluster.connect(other_site), "DROP TABLE events")

    def restore_sites(self):
        """They lose rows and sequence values, and perhaps a rewrite."""
        sites = self.choose_sites(self.choose_option(1, 2))
        directory, first_id = self.create_backup(), next(self.model.ids)
        self.model.write_rows(self.cluster)
        if self.choose_option("rewrite", "none") == "rewrite":
            commit_statement(self.cluster.connect(sites[0]),
                             f"ALTER TABLE {self.model.keyed_tables[-1]} ALTER note TYPE text")
        restore_sites(self.cluster, directory, *sites)
        for site in sites:
            self.model.discard_rows(site, first_id)
        self.model.adopt_saved_rows(self.cluster, sites)

    def replay_archive(self):
        """A restore to a time is refused if the sites have changed, even if they changed back."""
        directory = next(self.directories)
        has_temporary_site = self.choose_option(True, False)
        with run_archive(self.cluster, directory):
            create_backup(self.cluster, directory)
            if has_temporary_site:
                self.cluster.add_site()
            self.model.add_tables(self.cluster, *self.choose_sites(1))
            self.model.write_rows(self.cluster)
            if has_temporary_site:
                target, *_, source = list_sites(self.cluster)
                self.cluster.remove_site(source, "--move-to", target)
                self.model.move_rows(source, target)
            wait_for_archive(self.cluster)
        options = ["--archive", directory / "archive", "--to-time=latest"]
        if not has_temporary_site:
            return self.replace_cluster(directory, *options)
        with pytest.raises(RuntimeError, match="the sites changed"):
            self.replace_cluster(directory, *options)

    def run_action(self, action):
        print(action.__name__)
        action(self)
        self.model.audit_cluster(self.cluster)
        self.cluster.site_count = len(list_sites(self.cluster))
        self.cluster.retired_sites = tuple(list_sites(self.cluster, "site_state = 'retired'"))
        self.model.add_tables(self.cluster, *self.choose_sites(1))
        self.model.write_rows(self.cluster)


ACTIONS = [SiteChangeRun.retire_site, SiteChangeRun.retire_lost_site, SiteChangeRun.replay_archive,
           SiteChangeRun.remove_site_by_force, SiteChangeRun.restore_sites]


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_changes_keep_rows_keys_and_sequences(start_cluster, tmp_path, seed):
    run = SiteChangeRun(start_cluster, tmp_path, seed)
    run.model.add_tables(run.cluster, 3)
    run.model.write_rows(run.cluster)
    for action in run.random.sample(ACTIONS, len(ACTIONS)):
        while len(list_sites(run.cluster)) < MIN_SITE_COUNT:
            run.run_action(SiteChangeRun.add_site)
        run.run_action(action)
    run.model.audit_cluster(run.cluster)
