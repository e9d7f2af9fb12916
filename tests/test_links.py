"""Every relative link in the Markdown files names a file, and a heading, that exist."""
import re

from local_cluster import REPOSITORY

PAGE_PATTERNS = ["*.md", "docs/*.md", "examples/*.md", "journal/*.md"]


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    """Returns the anchors that GitHub generates for the headings of `page`."""
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)]


def list_links(page):
    """Returns the path and the anchor, which may be empty, of each relative link."""
    prose = re.sub(r"`[^`\n]*`", "", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor)
            for path, anchor in re.findall(r"\]\(([^:#)]*)#?([^:)]*)\)", prose)]


def test_links_have_targets():
    pages = [page for pattern in PAGE_PATTERNS for page in REPOSITORY.glob(pattern)]
    broken_links = [f"{page.relative_to(REPOSITORY)}: {target.name}#{anchor}"
                    for page in pages for target, anchor in list_links(page)
                    if not target.exists() or (anchor and anchor not in list_anchors(target))]
    assert broken_links == []


def test_readme_links_to_every_page_of_the_manual():
    linked_pages = {target for target, _ in list_links(REPOSITORY / "README.md")}
    assert set(REPOSITORY.glob("docs/*.md")) - linked_pages == set()
